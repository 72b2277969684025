use std::io::{ErrorKind, Result};
use std::path::PathBuf;

use tempfile::TempDir;
use wardround_disk::Disk;
use wardround_faulty_disk as faulty;

fn folder() -> Result<(TempDir, PathBuf)> {
    let root = tempfile::tempdir()?;
    let path = root.path().join("node");
    Ok((root, path))
}

/// Runs `work` on a faulty disk, cuts the power, and returns each file's name and text.
fn survivors(work: impl FnOnce(&Disk) -> Result<()>) -> Result<Vec<String>> {
    let (_root, path) = folder()?;
    work(&faulty::open(&path)?.sub("models")?)?;
    faulty::lose_power(&path)?;
    let disk = Disk::open(&path)?.sub("models")?;
    let describe = |name: &String| Ok(format!("{name}={}", String::from_utf8_lossy(&disk.read(name)?)));
    disk.list()?.iter().map(describe).collect()
}

/// What `write_atomically` does, with either fsync optional.
fn replace_by_hand(disk: &Disk, sync_file: bool, sync_dir: bool) -> Result<()> {
    disk.write_atomically("model", b"old")?;
    let file = disk.create("next")?;
    file.write_at(0, b"new")?;
    if sync_file {
        file.sync()?;
    }
    disk.rename("next", "model")?;
    if sync_dir { disk.sync_dir() } else { Ok(()) }
}

#[test]
fn a_replacement_with_both_fsyncs_survives() -> Result<()> {
    assert_eq!(survivors(|disk| replace_by_hand(disk, true, true))?, ["model=new"]);
    Ok(())
}

#[test]
fn skipping_the_files_fsync_loses_its_bytes() -> Result<()> {
    assert_eq!(survivors(|disk| replace_by_hand(disk, false, true))?, ["model="]);
    Ok(())
}

#[test]
fn skipping_the_folders_fsync_loses_the_rename() -> Result<()> {
    assert_eq!(survivors(|disk| replace_by_hand(disk, true, false))?, ["model=old"]);
    Ok(())
}

#[test]
fn unsynced_overwrites_resizes_and_removals_are_undone() -> Result<()> {
    let left = survivors(|disk| {
        disk.write_atomically("log", b"0123456789")?;
        let file = disk.open_file("log")?;
        file.write_at(2, b"abcd")?;
        file.set_len(3)?;
        file.write_at(1, b"a much longer text")?;
        disk.remove("log")?;
        disk.create("log")?.sync()
    })?;
    assert_eq!(left, ["log=0123456789"]);
    Ok(())
}

#[test]
fn a_restart_does_not_make_unsynced_writes_durable() -> Result<()> {
    let (_root, path) = folder()?;
    faulty::open(&path)?.write_atomically("vote", b"term 1")?;
    faulty::open(&path)?.open_file("vote")?.write_at(5, b"2")?;
    assert_eq!(faulty::open(&path)?.read("vote")?, b"term 2");
    faulty::lose_power(&path)?;
    assert_eq!(faulty::open(&path)?.read("vote")?, b"term 1");
    Ok(())
}

#[test]
fn a_full_disk_names_the_folder_and_the_fix_and_keeps_the_old_file() -> Result<()> {
    let (_root, path) = folder()?;
    let disk = faulty::open(&path)?;
    disk.write_atomically("model", b"old")?;
    faulty::set_full(&path, true)?;
    let error = disk.write_atomically("model", b"new").unwrap_err();
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    assert!(error.to_string().contains(&*path.to_string_lossy()), "{error}");
    assert!(error.to_string().contains("free some space"), "{error}");
    assert_eq!(disk.read("model")?, b"old");
    faulty::set_full(&path, false)?;
    disk.write_atomically("model", b"new")
}

#[test]
fn a_shrunken_disk_takes_only_what_fits_until_a_file_is_removed() -> Result<()> {
    let (_root, path) = folder()?;
    let disk = faulty::open(&path)?;
    disk.write_atomically("old", &[1; 600 << 10])?;
    faulty::leave_free(&path, Some(1000 << 10))?;
    disk.write_atomically("new", &[2; 700 << 10])?;
    assert!((250 << 10..=300 << 10).contains(&disk.free_bytes()?));
    assert_eq!(disk.write_atomically("more", &[3; 700 << 10]).unwrap_err().kind(), ErrorKind::StorageFull);
    disk.remove("old")?;
    disk.write_atomically("more", &[3; 700 << 10])?;
    faulty::leave_free(&path, None)?;
    disk.write_atomically("large", &[4; 7000 << 10])
}
