//! A folder in which commands are run.

use std::fs;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use tempfile::TempDir;
use tokio::process::Command;
use wardround_identity::Kit;
use wardround_model::{DType, Model, Tensor};

/// Only a stall takes this long.
pub const GIVE_UP: Duration = Duration::from_secs(180);
pub const PARAMETERS: usize = 4;

pub struct Office(TempDir);

impl Office {
    /// It starts with a `study.toml` and its first model.
    pub fn new() -> Self {
        let office = Self(tempfile::tempdir().unwrap());
        let weights = (Tensor::new("w", [PARAMETERS], DType::F32), [0; 4 * PARAMETERS]);
        office.write("first.safetensors", Model::from_tensors([weights]).unwrap().bytes());
        office.write("study.toml", STUDY);
        office
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.path(name), contents).unwrap();
    }

    pub fn kit(&self, name: &str) -> Kit {
        Kit::load(self.path(name)).unwrap()
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_wardround"));
        command.args(line.split_whitespace()).current_dir(&self.0).stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    /// Its output, or else its complaint.
    pub async fn attempt(&self, line: &str) -> Result<String, String> {
        let output = self.command(line).output().await.unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        match output.status.code() {
            Some(0) => Ok(text(output.stdout)),
            Some(1 | 2) => Err(text(output.stderr)),
            _ => panic!("`{line}` crashed: {}", text(output.stderr)),
        }
    }

    pub async fn run(&self, line: &str) -> String {
        self.attempt(line).await.unwrap_or_else(|complaint| panic!("`{line}` failed: {complaint}"))
    }

    pub async fn fails(&self, line: &str, saying: &str) {
        let outcome = self.attempt(line).await;
        assert!(outcome.as_ref().is_err_and(|complaint| complaint.contains(saying)), "`{line}`: {outcome:?}");
    }

    /// Leaves a site's kit in a folder of its name, and `{name}.admission` beside it.
    pub async fn admit(&self, name: &str, options: &str) {
        self.run(&format!("enrol request --kit {name} --name {name} --out {name}.request")).await;
        self.run(&format!("alliance admit {name}.request --root root --out {name}.admission {options}"))
            .await;
        self.run(&format!("enrol accept {name}.admission --kit {name}")).await;
    }
}

/// Waits for something that must come about.
pub async fn eventually<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let wait = async {
        loop {
            match look().await {
                Some(found) => return found,
                None => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    };
    tokio::time::timeout(GIVE_UP, wait).await.unwrap_or_else(|_| panic!("gave up waiting until {what}"))
}

const STUDY: &str = r#"
name = "sepsis"
model = "first.safetensors"
rounds = 4
invite = 4
quorum = 4
expected_training_s = 1
max_abs_update = 1.0
max_samples = 20000
"#;
