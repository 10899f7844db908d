//! Checks the order of modules that the crate's documentation states.

use std::path::{Path, PathBuf};

const SOURCE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src");

fn list_source_files(path: PathBuf) -> Vec<PathBuf> {
    if path.is_file() {
        return vec![path];
    }
    path.read_dir().unwrap().flat_map(|entry| list_source_files(entry.unwrap().path())).collect()
}

/// Returns the top-level modules in the order of the list in `lib.rs`.
fn list_documented_modules() -> Vec<&'static str> {
    let items =
        include_str!("../src/lib.rs").lines().filter_map(|line| line.strip_prefix("//! - `"));
    items.map(|item| item.split_once('`').unwrap().0).collect()
}

#[test]
fn each_module_imports_only_later_modules() {
    let (modules, mut import_count) = (list_documented_modules(), 0);
    for path in list_source_files(SOURCE_DIRECTORY.into()) {
        let module_path = path.strip_prefix(SOURCE_DIRECTORY).unwrap().with_extension("");
        if module_path == Path::new("lib") {
            continue;
        }
        let index = modules.iter().position(|module| module_path.starts_with(module));
        let index = index.unwrap_or_else(|| panic!("lib.rs does not list the module of {path:?}"));
        let depth = module_path.iter().filter(|component| *component != "mod").count();
        let source = std::fs::read_to_string(&path).unwrap();
        // An inline test module adds a level.
        let production_source = source.split("#[cfg(test)]\nmod tests {").next().unwrap();
        let source = production_source.replace(&"super::".repeat(depth), "crate::");
        for line in source.lines().filter(|line| !line.trim_start().starts_with("//")) {
            for import in line.split("crate::").skip(1) {
                let target = import.split([':', ';']).next().unwrap();
                assert!(
                    modules[index..].contains(&target),
                    "{path:?} imports no later module in `{line}`"
                );
                import_count += 1;
            }
        }
    }
    assert!(import_count > modules.len(), "import_count is {import_count}");
}
