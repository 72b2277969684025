use std::io::{ErrorKind, Result};

use wardround_disk::Disk;

#[test]
fn a_folder_has_one_owner_until_its_last_handle_is_dropped() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let models = Disk::open(folder.path())?.sub("models")?;
    let refusal = Disk::open(folder.path()).unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::ResourceBusy);
    assert!(refusal.to_string().contains("another process"));
    drop(models);
    Disk::open(folder.path()).map(drop)
}

#[test]
fn an_atomic_write_replaces_the_whole_file_and_leaves_nothing_else() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let disk = Disk::open(folder.path().join("made/on/demand"))?;
    disk.write_atomically("state", b"a long first state")?;
    disk.write_atomically("state", b"second")?;
    assert_eq!(disk.read("state")?, b"second");
    assert_eq!(disk.list()?, ["state"]);
    Ok(())
}

#[test]
fn a_name_cannot_leave_the_folder() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let disk = Disk::open(folder.path())?;
    for name in ["", "..", "../escape", "/etc/passwd", ".lock"] {
        assert_eq!(disk.create(name).unwrap_err().kind(), ErrorKind::InvalidInput);
    }
    Ok(())
}

#[test]
fn a_folders_format_never_falls_even_if_a_crash_left_two_marks() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Disk::open(folder.path()).unwrap();
    assert_eq!(disk.format(8).unwrap(), 8);
    disk.raise_format(10).unwrap();
    disk.raise_format(9).unwrap();
    assert_eq!(disk.list().unwrap(), ["format-10"]);
    disk.write_atomically("format-8", &[]).unwrap();
    assert_eq!(disk.format(8).unwrap(), 10);
}
