//! The `truckee` command. Every operation starts a process and connects to the servers.

use std::path::Path;

use anyhow::{Context, Result};
use serde_json::Value;

use crate::interface::Interface;
use crate::process::{Environment, run_command};

pub struct CommandLine {
    environment: Environment,
    open_target: String,
}

impl CommandLine {
    pub fn start(environment: &Environment) -> Self {
        Self { environment: environment.clone(), open_target: String::new() }
    }

    fn run_truckee(&self, arguments: &[&str], input: &[u8]) -> Result<Vec<u8>> {
        run_command(&mut self.environment.build_command(arguments), input)
    }

    fn run_action(&self, arguments: &[&str]) -> Result<()> {
        self.run_truckee(arguments, b"").map(drop)
    }

    fn query_json(&self, arguments: &[&str]) -> Result<Value> {
        Ok(serde_json::from_slice(&self.run_truckee(arguments, b"")?)?)
    }

    fn build_target(&self, path: &str) -> String {
        self.environment.build_target(path)
    }
}

fn parse_size(status: &Value) -> Result<u64> {
    status["size"].as_u64().context("the JSON object has no size")
}

impl Interface for CommandLine {
    fn open_file(&mut self, path: &str) -> Result<()> {
        self.open_target = self.build_target(path);
        Ok(())
    }

    fn write_range(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        self.run_truckee(&["write", &self.open_target, &format!("--offset={offset}")], data)?;
        Ok(())
    }

    fn read_range(&mut self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let (offset, length) = (format!("--offset={offset}"), format!("--length={length}"));
        self.run_truckee(&["read", &self.open_target, &offset, &length], b"")
    }

    fn put_file(&mut self, source: &Path, path: &str) -> Result<()> {
        self.run_action(&["put", &source.to_string_lossy(), &self.build_target(path)])
    }

    fn get_file(&mut self, path: &str, destination: &Path) -> Result<()> {
        self.run_action(&["get", &self.build_target(path), &destination.to_string_lossy()])
    }

    fn create_file(&mut self, path: &str, data: &[u8]) -> Result<()> {
        self.run_truckee(&["put", "-", &self.build_target(path)], data).map(drop)
    }

    fn read_file(&mut self, path: &str) -> Result<Vec<u8>> {
        self.run_truckee(&["get", &self.build_target(path), "-"], b"")
    }

    fn get_size(&mut self, path: &str) -> Result<u64> {
        parse_size(&self.query_json(&["stat", "--json", &self.build_target(path)])?)
    }

    fn create_directory(&mut self, path: &str) -> Result<()> {
        self.run_action(&["mkdir", &self.build_target(path)])
    }

    fn rename_file(&mut self, path: &str, new_path: &str) -> Result<()> {
        self.run_action(&["mv", &self.build_target(path), &self.build_target(new_path)])
    }

    fn remove_file(&mut self, path: &str) -> Result<()> {
        self.run_action(&["rm", &self.build_target(path)])
    }

    fn list_names(&mut self, path: &str) -> Result<Vec<String>> {
        let output = String::from_utf8(self.run_truckee(&["ls", &self.build_target(path)], b"")?)?;
        Ok(output.lines().map(Into::into).collect())
    }

    fn list_sizes(&mut self, path: &str) -> Result<Vec<u64>> {
        let listing = self.query_json(&["ls", "-l", "--json", &self.build_target(path)])?;
        let entries = listing["entries"].as_array().context("the listing has no entries")?;
        entries.iter().map(parse_size).collect()
    }

    fn upload_tree(&mut self, source: &Path, path: &str) -> Result<()> {
        self.run_action(&["cp", "-r", &source.to_string_lossy(), &self.build_target(path)])
    }

    fn download_tree(&mut self, path: &str, destination: &Path) -> Result<()> {
        self.run_action(&["cp", "-r", &self.build_target(path), &destination.to_string_lossy()])
    }

    fn remove_tree(&mut self, path: &str) -> Result<()> {
        self.run_action(&["rm", "-r", &self.build_target(path)])
    }
}
