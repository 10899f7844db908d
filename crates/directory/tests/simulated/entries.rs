//! The semantics of each operation, without faults.

use std::time::{Duration, UNIX_EPOCH};

use truckee_client::{Edit, Error as ClientError, Version};
use truckee_directory::Precondition::{self, Absent, Any};
use truckee_directory::{Attributes, Error, FileKind, mark_modified};
use truckee_testkit::run_simulation;

use crate::support::*;

#[test]
fn a_read_capability_gives_only_read_access_all_the_way_down() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let child = create_directory(&fixture.root, "child").await;
        let (file, removed) =
            (create_file(&child, "file").await, create_file(&child, "removed").await);
        child.remove_file(b"removed", Any).await.unwrap();
        // The same client has the write handles cached.
        let capability = fixture.root.get_capability().to_read().unwrap();
        let root = fixture.root.get_directories().open_root(&capability).await.unwrap();
        let read_only = open_path(&root, "child").await;
        let entry = read_only.get_entry(b"file").await.unwrap();
        assert_eq!(entry.get_capability().unwrap(), file.get_capability().to_read().unwrap());
        assert_error!(
            read_only.remove_file(b"file", Any).await,
            Error::Client(ClientError::PermissionDenied { .. })
        );
        assert_error!(
            read_only.list_trash().await,
            Error::Client(ClientError::PermissionDenied { .. })
        );

        let plaintext = read_only.get_file().read(0, 1 << 20).await.unwrap().data;
        let contains = |secret: &[u8; 32]| plaintext.windows(32).any(|window| window == secret);
        assert!(contains(file.get_capability().get_read_key().unwrap().expose_secret()));
        assert!(!contains(file.get_capability().get_write_key().unwrap().expose_secret()));
        assert!(!contains(removed.get_capability().get_read_key().unwrap().expose_secret()));
    });
}

#[test]
fn operations_fail_as_posix_specifies() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let root = &fixture.root;
        let (full, empty) =
            (create_directory(root, "full").await, create_directory(root, "empty").await);
        let file = create_file(root, "file").await;
        create_file(&full, "inner").await;
        let attributes = Attributes::new(FileKind::File);
        assert_error!(root.create_file(b"file", attributes, "").await, Error::AlreadyExists(_));
        assert_error!(root.create_file(b"a/b", attributes, "").await, Error::InvalidName(_));
        assert_error!(root.find_entry(&[b'n'; 256]).await, Error::NameTooLong(256));
        assert_error!(root.remove_file(b"full", Any).await, Error::IsDirectory(_));
        assert_error!(root.remove_file(b"missing", Any).await, Error::NotFound(_));
        assert_error!(root.remove_directory(b"file").await, Error::NotDirectory);
        assert_error!(root.remove_directory(b"full").await, Error::NotEmpty(_));
        assert_error!(root.rename_entry(b"file", root, b"empty", Any).await, Error::IsDirectory(_));
        assert_error!(root.rename_entry(b"empty", &full, b"inner", Any).await, Error::NotDirectory);
        assert_error!(root.rename_entry(b"empty", root, b"full", Any).await, Error::NotEmpty(_));
        assert_error!(
            root.rename_entry(b"file", &full, b"inner", Absent).await,
            Error::AlreadyExists(_)
        );
        assert!(
            root.get_entry(b"file").await.unwrap().is_owner,
            "the failed rename is rolled back"
        );
        let not_directory = root.get_directories().open_root(file.get_capability()).await.unwrap();
        assert_error!(not_directory.find_entry(b"a").await, Error::NotDirectory);

        // A link never replaces the owner of its file.
        let link = build_link(file.get_capability(), FileKind::File);
        root.insert_entry(b"link", &link, Absent).await.unwrap();
        assert_error!(root.rename_entry(b"link", root, b"file", Any).await, Error::OntoOwner(_));
        assert_error!(root.insert_entry(b"file", &link, Any).await, Error::AlreadyExists(_));
        root.rename_entry(b"full", root, b"empty", Any).await.unwrap();
        assert_eq!(list_names(root).await, ["empty", "file", "link"]);
        assert_eq!(list_names(&open_path(root, "empty").await).await, ["inner"]);
        assert_error!(empty.create_file(b"late", attributes, "").await, Error::Removed);
    });
}

#[test]
fn a_directory_cannot_enter_its_own_subtree_by_any_path() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let root = &fixture.root;
        let top = create_directory(root, "top").await;
        let inner = create_directory(&create_directory(&top, "middle").await, "inner").await;
        root.insert_entry(
            b"link",
            &build_link(inner.get_capability(), FileKind::Directory),
            Absent,
        )
        .await
        .unwrap();
        let (_client, other_root) = fixture.connect_client(LONG_RETENTION).await;
        let through_link = open_path(&other_root, "link").await;
        let second_root =
            other_root.get_directories().open_root(inner.get_capability()).await.unwrap();
        for (source, destination) in [
            (root, &top),
            (root, &inner),
            (&other_root, &through_link),
            (&other_root, &second_root),
        ] {
            assert_error!(
                source.rename_entry(b"top", destination, b"x", Any).await,
                Error::IntoOwnSubtree
            );
        }
        // Another client moves an open destination into the directory that is then moved.
        let destination = create_directory(root, "destination").await;
        other_root.rename_entry(b"destination", &through_link, b"moved", Any).await.unwrap();
        assert_error!(
            root.rename_entry(b"top", &destination, b"x", Any).await,
            Error::IntoOwnSubtree
        );
        assert!(root.get_entry(b"top").await.unwrap().is_owner);
    });
}

#[test]
fn save_by_rename_fails_after_another_client_changes_or_replaces_the_file() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let root = &fixture.root;
        let (original, _) =
            (create_file(root, "scene").await, create_file(root, "temporary").await);
        let file_id = original.get_capability().get_file_id();
        original.write(0, "edit").await.unwrap();
        let stale = Precondition::Version(file_id, Version(1));
        assert_error!(
            root.rename_entry(b"temporary", root, b"scene", stale).await,
            Error::EntryChanged(_)
        );
        let current = Precondition::Version(file_id, Version(2));
        root.rename_entry(b"temporary", root, b"scene", current).await.unwrap();
        assert_error!(
            original.to_exclusive(Version(2)).write(0, "late").await,
            ClientError::Conflict { .. }
        );
        create_file(root, "temporary").await;
        let replaced = Precondition::File(file_id);
        assert_error!(
            root.rename_entry(b"temporary", root, b"scene", replaced).await,
            Error::EntryChanged(_)
        );
        assert_eq!(list_names(root).await, ["scene", "temporary"]);
    });
}

#[test]
fn writes_keep_attributes_and_refuse_a_directory() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let old_time = UNIX_EPOCH - Duration::new(5, 7);
        let attributes = Attributes {
            mode: 0o4711,
            user_id: Some(7),
            access_time: old_time,
            ..Attributes::default()
        };
        let (_, file, status) = fixture.root.create_file(b"file", attributes, "").await.unwrap();
        assert_eq!(Attributes::from_metadata(&status.metadata), attributes);
        let build_edit = || mark_modified(Edit::new().write(0, "text"));
        file.commit(build_edit()).await.unwrap();
        let updated = Attributes::from_metadata(&file.get_status().await.unwrap().metadata);
        assert!(updated.modification_time > UNIX_EPOCH);
        assert_eq!(
            (updated.mode, updated.user_id, updated.access_time),
            (0o4711, Some(7), old_time)
        );

        file.commit(Edit::new().set_metadata("foreign")).await.unwrap();
        file.commit(build_edit()).await.unwrap();
        assert_eq!(file.get_status().await.unwrap().metadata, b"foreign");
        assert_error!(
            fixture.root.get_file().commit(build_edit()).await,
            ClientError::Rejected { .. }
        );
        assert_eq!(list_names(&fixture.root).await, ["file"]);
    });
}

#[test]
fn a_directory_moves_into_one_whose_former_parent_is_purged() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (root, (_client, other_root)) =
            (&fixture.root, fixture.connect_client(LONG_RETENTION).await);
        let former_parent = create_directory(root, "former").await;
        create_directory(&former_parent, "shots").await;
        create_directory(root, "moved").await;
        let destination = open_path(&other_root, "former/shots").await;
        former_parent.rename_entry(b"shots", root, b"shots", Any).await.unwrap();
        root.remove_directory(b"former").await.unwrap();
        assert_eq!(purge_trash(root).await, 1);
        other_root.rename_entry(b"moved", &destination, b"moved", Any).await.unwrap();
        assert_eq!(list_names(&destination).await, ["moved"]);
    });
}
