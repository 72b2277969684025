//! `wardround init`: writes a small working study to start from.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use wardround_model::{DType, Model, Tensor};
use wardround_program::files;
use wardround_program::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write to. No file in it is overwritten
    #[arg(default_value = ".")]
    dir: PathBuf,
}

/// The number of inputs of the first model. It must match the `train.py` that this command writes.
const FEATURES: usize = 8;

pub fn run(Args { dir }: &Args, output: Output) -> Result<()> {
    let zeros = |name, length| (Tensor::new(name, [length], DType::F32), vec![0; length * size_of::<f32>()]);
    let model = Model::from_tensors([zeros("weight", FEATURES), zeros("bias", 1)])?;
    let contents: [(PathBuf, &[u8]); 3] = [
        (dir.join("study.toml"), include_bytes!("study.toml")),
        (dir.join("train.py"), include_bytes!("train.py")),
        (dir.join("first.safetensors"), model.bytes()),
    ];
    for (path, _) in &contents {
        ensure!(
            path.symlink_metadata().is_err(),
            "{} exists; name a new folder, as in `wardround init my-study`",
            path.display()
        );
    }
    fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    for (path, bytes) in &contents {
        files::write(path, bytes)?;
    }
    let enter = if dir.as_os_str() == "." { String::new() } else { format!("  cd {}\n", dir.display()) };
    let text = format!(
        "Wrote study.toml, train.py and first.safetensors. To try them:\n{enter}  \
         wardround dev -- python train.py {{site}}    # the whole study, with six sites in two teams\n  \
         python train.py 0                          # one site's trainer by itself, as under a debugger"
    );
    output.print(json!({ "files": contents.map(|(path, _)| path) }), text)
}
