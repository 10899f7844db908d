//! The guards of the path on which every interface saves.

use std::collections::BTreeSet;

use futures::future::join_all;
use truckee_client::{Edit, Error, File, Retention, Version};
use truckee_directory::{Precondition, mark_modified};

use crate::support::{Fixture, LONG_RETENTION, assert_error, create_file};

async fn list_retained_versions(file: &File) -> Vec<Version> {
    file.list_versions().await.unwrap().into_iter().map(|retained| retained.version).collect()
}

fn build_attribute_edit(value: &'static str) -> Edit {
    Edit::new().update_extended_attributes(move |attributes| {
        attributes.insert(b"user.status".into(), value.into());
        Ok(())
    })
}

#[tokio::test(start_paused = true)]
async fn save_retains_its_parent_unless_the_edit_declines() {
    let fixture = Fixture::start(1).await;
    let (directories, file) =
        (fixture.root.get_directories(), create_file(&fixture.root, "scene").await);
    let edit = Edit::new().write(0, "a").retain_parent(Retention::Never);
    let parent = directories.commit_edit(&file, edit).await.unwrap().version;
    assert_eq!(list_retained_versions(&file).await, []);
    directories.commit_edit(&file, Edit::new().write(0, "b")).await.unwrap();
    assert_eq!(list_retained_versions(&file).await, [parent]);
}

#[tokio::test(start_paused = true)]
async fn save_retains_the_extended_attributes_that_it_replaces() {
    let fixture = Fixture::start(2).await;
    let (directories, file) =
        (fixture.root.get_directories(), create_file(&fixture.root, "scene").await);
    let parent = directories.commit_edit(&file, build_attribute_edit("final")).await.unwrap();
    assert_eq!(list_retained_versions(&file).await, []);
    directories.commit_edit(&file, build_attribute_edit("draft")).await.unwrap();
    assert_eq!(list_retained_versions(&file).await, [parent.version]);

    let edit = file.stage_restore(parent.version, Edit::new()).await.unwrap();
    directories.commit_edit(&file, edit).await.unwrap();
    assert_eq!(file.read_extended_attributes().await.unwrap()[&b"user.status"[..]], b"final");
    assert_eq!(file.read(0, 100).await.unwrap().data, "scene");
}

#[tokio::test(start_paused = true)]
async fn replaced_file_refuses_changes_of_its_versions() {
    let fixture = Fixture::start(3).await;
    let (directories, file) =
        (fixture.root.get_directories(), create_file(&fixture.root, "scene").await);
    let version = directories.keep_version(&file, "approved").await.unwrap();
    let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
    create_file(&root, "new").await;
    root.rename_entry(b"new", &root, b"scene", Precondition::Any).await.unwrap();

    assert_error!(directories.keep_version(&file, "late").await, Error::Replaced);
    assert_error!(directories.delete_versions(&file, Some(version)).await, Error::Replaced);
    assert_error!(directories.delete_versions(&file, None).await, Error::Replaced);
    assert_eq!(list_retained_versions(&file).await, [version]);
}

#[tokio::test(start_paused = true)]
async fn disjoint_saves_share_a_version_unless_they_update_their_own_metadata() {
    let fixture = Fixture::start(1).await;
    let (directories, file) =
        (fixture.root.get_directories(), create_file(&fixture.root, "scene").await);
    let count_versions = async |edit: Edit| {
        let commit = |index| directories.commit_edit(&file, edit.clone().write(index, "x"));
        let receipts = join_all((0..8).map(commit)).await;
        BTreeSet::from_iter(receipts.into_iter().map(|receipt| receipt.unwrap().version)).len()
    };
    assert!(count_versions(Edit::new()).await <= 2);
    assert!(count_versions(mark_modified(Edit::new())).await <= 2);
    let edit = mark_modified(Edit::new()).update_metadata(|metadata| Ok(metadata.to_vec()));
    assert_eq!(count_versions(edit).await, 8);
}
