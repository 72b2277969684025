//! Power loss after a real `SIGKILL`. It has a test binary to itself, because a child process briefly shares its
//! parent's locks.

use std::io::{BufRead, BufReader, Result, Write};
use std::process::{Command, Stdio};
use std::time::Duration;

use wardround_disk::Disk;
use wardround_faulty_disk as faulty;

const FOLDER: &str = "WARDROUND_VICTIM_FOLDER";
const TEST: &str = "wherever_the_kill_lands_each_file_is_as_of_a_sync";
const FILE_BYTES: usize = 40_000;

#[test]
fn wherever_the_kill_lands_each_file_is_as_of_a_sync() -> Result<()> {
    if let Some(folder) = std::env::var_os(FOLDER) {
        return write_generations(&faulty::open(folder)?);
    }
    for trial in 0..60 {
        let root = tempfile::tempdir()?;
        let path = root.path().join("node");
        let mut command = Command::new(std::env::current_exe()?);
        let victim = command.args([TEST, "--nocapture"]).env(FOLDER, &path).stderr(Stdio::piped());
        let mut victim = victim.stdout(Stdio::null()).spawn()?;
        let mut reports = BufReader::new(victim.stderr.take().unwrap()).lines();
        let first = reports.next().unwrap()?;
        std::thread::sleep(Duration::from_micros(trial * 137));
        victim.kill()?;
        victim.wait()?;
        let synced: u8 = reports.map_while(Result::ok).last().unwrap_or(first).parse().unwrap();

        faulty::lose_power(&path)?;
        for name in ["in-place", "replaced"] {
            let bytes = Disk::open(&path)?.read(name)?;
            let is_whole = |generation| bytes == [generation; FILE_BYTES];
            assert!(is_whole(synced) || is_whole(synced.wrapping_add(1)), "{name} is torn in trial {trial}");
        }
    }
    Ok(())
}

/// Fills both files with one byte after another, and reports each once it is durable.
fn write_generations(disk: &Disk) -> Result<()> {
    let file = disk.create("in-place")?;
    (0..=u8::MAX).cycle().try_for_each(|generation| {
        file.set_len(FILE_BYTES as u64 / 2)?;
        (0..FILE_BYTES as u64).step_by(1000).try_for_each(|at| file.write_at(at, &[generation; 1000]))?;
        file.sync()?;
        disk.write_atomically("replaced", &[generation; FILE_BYTES])?;
        std::io::stderr().write_all(format!("{generation}\n").as_bytes())
    })
}
