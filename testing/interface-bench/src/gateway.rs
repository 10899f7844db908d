//! The HTTP gateway, over one persistent connection.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result};
use serde_json::Value;
use tempfile::TempDir;
use ureq::Agent;
use ureq::http::Request;

use crate::interface::Interface;
use crate::process::{Daemon, Environment};

const BUFFER_BYTES: usize = 1 << 20;

pub struct Gateway {
    agent: Agent,
    root_url: String,
    open_url: String,
    _daemon: Daemon,
    _token_directory: TempDir,
}

impl Gateway {
    pub fn start(environment: &Environment) -> Result<Self> {
        let token_directory = TempDir::new()?;
        let mut command = environment.build_command(&["http", "--listen=127.0.0.1:0"]);
        command.arg("--token-file").arg(token_directory.path().join("token"));
        let (daemon, line) = Daemon::start(&mut command, "listening on ")?;
        let origin = line.split(' ').next().context("the gateway printed no URL")?;
        let config = Agent::config_builder().proxy(None).allow_non_standard_methods(true);
        Ok(Self {
            agent: config.build().into(),
            root_url: format!("{origin}/cap/{}", environment.root_capability),
            open_url: String::new(),
            _daemon: daemon,
            _token_directory: token_directory,
        })
    }

    fn build_url(&self, path: &str) -> String {
        format!("{}/{path}", self.root_url)
    }

    fn fetch_body(&self, path: &str) -> Result<impl Read + use<>> {
        Ok(self.agent.get(self.build_url(path)).call()?.into_body().into_reader())
    }
}

impl Interface for Gateway {
    fn open_file(&mut self, path: &str) -> Result<()> {
        self.open_url = self.build_url(path);
        Ok(())
    }

    fn write_range(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        let range = format!("bytes {offset}-{}/*", offset + data.len() as u64 - 1);
        self.agent.patch(&self.open_url).header("Content-Range", range).send(data)?;
        Ok(())
    }

    fn read_range(&mut self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let range = format!("bytes={offset}-{}", offset + length as u64 - 1);
        Ok(self
            .agent
            .get(&self.open_url)
            .header("Range", range)
            .call()?
            .body_mut()
            .read_to_vec()?)
    }

    fn put_file(&mut self, source: &Path, path: &str) -> Result<()> {
        self.agent.put(self.build_url(path)).send(File::open(source)?)?;
        Ok(())
    }

    fn get_file(&mut self, path: &str, destination: &Path) -> Result<()> {
        let mut body = BufReader::with_capacity(BUFFER_BYTES, self.fetch_body(path)?);
        io::copy(&mut body, &mut File::create(destination)?)?;
        Ok(())
    }

    fn create_file(&mut self, path: &str, data: &[u8]) -> Result<()> {
        self.agent.put(self.build_url(path)).send(data)?;
        Ok(())
    }

    fn read_file(&mut self, path: &str) -> Result<Vec<u8>> {
        let mut data = Vec::new();
        self.fetch_body(path)?.read_to_end(&mut data)?;
        Ok(data)
    }

    fn get_size(&mut self, path: &str) -> Result<u64> {
        let response = self.agent.head(self.build_url(path)).call()?;
        let length = response.headers().get("Content-Length").context("no Content-Length")?;
        Ok(length.to_str()?.parse()?)
    }

    fn create_directory(&mut self, path: &str) -> Result<()> {
        self.agent.run(Request::builder().method("MKCOL").uri(self.build_url(path)).body(())?)?;
        Ok(())
    }

    fn remove_file(&mut self, path: &str) -> Result<()> {
        self.agent.delete(self.build_url(path)).call()?;
        Ok(())
    }

    fn list_names(&mut self, path: &str) -> Result<Vec<String>> {
        let (mut names, mut query) = (Vec::new(), String::new());
        loop {
            let page: Value = serde_json::from_slice(&self.read_file(&format!("{path}{query}"))?)?;
            let entries = page["entries"].as_array().context("the listing has no entries")?;
            names.extend(entries.iter().filter_map(|entry| Some(entry["name"].as_str()?.into())));
            let Some(next) = page["next"].as_str() else { return Ok(names) };
            query = format!("?after={next}");
        }
    }
}
