//! A folder gives the same archive anywhere, and no archive writes outside its folder.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tar::{Builder, EntryType, Header};
use tempfile::{TempDir, tempdir};
use wardround_code::{BadCode, BadFolder, Code, MAX_CODE_BYTES, MAX_FILES, Package, Selected, Selection};
use wardround_fuzz::{Shape, fuzz};

fn folder_with(files: &[(&str, &str)]) -> TempDir {
    let folder = tempdir().unwrap();
    for (name, text) in files {
        let path = folder.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }
    folder
}

fn select(folder: &TempDir, include: &[&str], exclude: &[&str]) -> Result<Selected, BadFolder> {
    let [include, exclude] = [include, exclude].map(|it| Vec::from_iter(it.iter().map(|it| it.to_string())));
    Selection { folder: folder.path(), include: &include, exclude: &exclude }.read()
}

/// It writes the names into the headers itself, since the library would refuse some.
fn archive_of(entries: &[(String, EntryType)]) -> Bytes {
    let mut builder = Builder::new(Vec::new());
    for (path, kind) in entries {
        let mut header = Header::new_gnu();
        header.as_old_mut().name[..path.len()].copy_from_slice(path.as_bytes());
        header.as_old_mut().linkname[..2].copy_from_slice(b"..");
        header.set_entry_type(*kind);
        header.set_size(1);
        header.set_cksum();
        builder.append(&header, &b"x"[..]).unwrap();
    }
    builder.into_inner().unwrap().into()
}

fn count_files(folder: &Path) -> usize {
    let count = |entry: fs::DirEntry| match entry.file_type().unwrap() {
        kind if kind.is_dir() => count_files(&entry.path()),
        kind => usize::from(kind.is_file()),
    };
    fs::read_dir(folder).unwrap().map(|entry| count(entry.unwrap())).sum()
}

const CLEAN: [(&str, &str); 3] =
    [("train.py", "import ward\n"), ("ward/__init__.py", ""), ("run", "#!/bin/sh\n")];

#[test]
fn a_folder_that_was_worked_in_has_the_digest_of_a_clean_one() {
    let mess = [
        (".git/HEAD", "ref"),
        (".env", "TOKEN=1"),
        (".gitignore", "\u{feff}/records/\r\n*.log\n"),
        ("records/icu.csv", "1,2"),
        ("ward/.gitignore", "/scratch.py"),
        ("ward/scratch.py", ""),
        ("ward/run.log", ""),
        ("ward/__pycache__/a.cpython-311.pyc", ""),
        ("ward/.DS_Store", ""),
        ("env/pyvenv.cfg", ""),
        ("env/lib/numpy.py", ""),
        ("trial/made-by-dev.json", ""),
        ("train.py~", ""),
        ("#train.py#", ""),
    ];
    let (clean, used) = (folder_with(&CLEAN), folder_with(&[&mess[..], &CLEAN].concat()));
    fs::set_permissions(used.path().join("train.py"), fs::Permissions::from_mode(0o777)).unwrap();
    fs::create_dir(used.path().join("empty")).unwrap();
    symlink("/usr/bin/python3", used.path().join("env/python")).unwrap();
    let (clean, used) = (select(&clean, &[], &[]).unwrap(), select(&used, &[], &[]).unwrap());
    assert_eq!(used.code, clean.code);
    assert!(clean.left_out.is_empty() && used.left_out.contains(&"records".into()));
    // A folder that was signed with one release is packed again by the next, to start its study.
    assert_eq!(format!("{:.16}", clean.code.digest()), "4d03c5c9ff6fc9dd");
}

#[test]
fn what_may_be_records_is_refused_until_the_study_says_what_it_is() {
    for name in ["icu.csv", "data/patients.json", "notes.txt", "look.ipynb", "scan.dcm", "0001"] {
        let folder = folder_with(&[CLEAN[0], (name, "1")]);
        assert!(matches!(select(&folder, &[], &[]), Err(BadFolder::NotSource(_))), "{name}");
        assert_eq!(select(&folder, &[], &[name]).unwrap().code.files().len(), 1);
        assert_eq!(select(&folder, &[name], &[]).unwrap().code.files().len(), 2);
    }
    let in_utf_16 = folder_with(&[("train.py", "i\0m\0")]);
    assert!(matches!(select(&in_utf_16, &[], &[]), Err(BadFolder::NotSource(_))));
    assert!(matches!(select(&folder_with(&CLEAN), &["vocab.txt"], &[]), Err(BadFolder::UnusedPattern(_))));
}

#[test]
fn keys_and_links_are_refused_even_if_they_are_included() {
    let key = format!("KEY = '-----BEGIN {} KEY-----'", "OPENSSH PRIVATE");
    let with_key = folder_with(&[("settings.py", &key)]);
    assert!(matches!(select(&with_key, &["*"], &[]), Err(BadFolder::PrivateKey(_))));
    for target in ["train.py", "..", "nowhere"] {
        let folder = folder_with(&CLEAN);
        symlink(target, folder.path().join("link.py")).unwrap();
        assert!(matches!(select(&folder, &["*"], &[]), Err(BadFolder::NotAFile(_))));
    }
}

#[test]
fn code_past_a_limit_is_refused() {
    let folder = folder_with(&CLEAN);
    fs::File::create(folder.path().join("weights.bin")).unwrap().set_len(1 << 40).unwrap();
    assert!(matches!(select(&folder, &["*.bin"], &[]), Err(BadFolder::Unfit { why: BadCode::TooLarge, .. })));
    let files = |count| BTreeMap::from_iter((0..count).map(|it| (format!("{it}.py"), Bytes::new())));
    assert!(Code::pack(files(MAX_FILES)).is_ok());
    assert!(matches!(Code::pack(files(MAX_FILES + 1)), Err(BadCode::TooManyFiles)));
    assert!(matches!(Code::pack(files(0)), Err(BadCode::Empty)));
    assert!(matches!(Code::read(vec![0; MAX_CODE_BYTES + 1].into()), Err(BadCode::TooLarge)));
}

#[test]
fn an_archive_is_refused_or_unpacks_whole_inside_its_folder() {
    let parts = ["a", "a", "b", "b", "c.py", "é", "..", ".", "", "a\\b", "\u{1b}[2J"];
    let others =
        [EntryType::Symlink, EntryType::Link, EntryType::Directory, EntryType::Fifo, EntryType::GNUSparse];
    let mut unpacked = 0;
    for seed in 0..3000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let entries = Vec::from_iter((0..rng.random_range(1..4)).map(|_| {
            let path = Vec::from_iter((0..rng.random_range(1..4)).map(|_| *parts.choose(rng).unwrap()));
            let kind = if rng.random_ratio(1, 8) { *others.choose(rng).unwrap() } else { EntryType::Regular };
            (path.join("/"), kind)
        }));
        let Ok(code) = Code::read(archive_of(&entries)) else { continue };
        let around = tempdir().unwrap();
        let folder = around.path().join("code");
        code.unpack(&folder).unwrap();
        assert!(entries.iter().all(|(_, kind)| *kind == EntryType::Regular), "seed {seed}");
        assert_eq!((count_files(&folder), count_files(around.path())), (entries.len(), entries.len()));
        assert_eq!(code.first_changed_in(&folder), None);
        unpacked += 1;
    }
    assert!(unpacked > 100);
}

#[test]
fn a_changed_byte_shows_in_the_archive_and_in_the_folder() {
    let long = format!("{}/{}.py", "é".repeat(60), "n".repeat(120));
    let code = select(&folder_with(&[CLEAN[0], CLEAN[2], (&long, "pass")]), &[], &[]).unwrap().code;
    for at in (0..code.archive().len()).step_by(7) {
        let mut changed = code.archive().to_vec();
        changed[at] ^= 1;
        assert!(matches!(Code::read_signed(changed.into(), code.digest()), Err(BadCode::Changed { .. })));
    }
    let around = tempdir().unwrap();
    let folder = around.path().join("code");
    code.unpack(&folder).unwrap();
    let mode = |name| folder.join(name).metadata().unwrap().permissions().mode() & 0o700;
    assert_eq!([mode("run"), mode("train.py"), mode(&long)], [0o500, 0o400, 0o400]);
    assert!(code.unpack(&folder).is_err());
    for added in [folder.join("colorsys.py"), folder.join("é".repeat(60)).join(".hidden")] {
        fs::write(&added, "").unwrap();
        assert_eq!(code.first_changed_in(&folder), Some(added.clone()));
        fs::remove_file(added).unwrap();
    }
    fs::remove_file(folder.join("train.py")).unwrap();
    fs::write(folder.join("train.py"), "import word\n").unwrap();
    assert_eq!(code.first_changed_in(&folder), Some(folder.join("train.py")));
}

#[test]
fn a_package_is_met_as_pip_would_have_it() {
    let cases = [
        ("numpy", "unusual", true),
        ("numpy >= 1.26, <3", "2.1.0", true),
        ("numpy>=1.26", "1.9", false),
        ("torch==2.5.1", "2.5.1+cpu", true),
        ("torch==2.5.*", "2.6.0", false),
        ("scikit-learn~=1.4", "2.0", false),
    ];
    for (wanted, installed, is_met) in cases {
        assert!(Package::from(wanted).check().is_ok(), "{wanted}");
        assert_eq!(Package::from(wanted).is_met_by(installed), is_met, "{wanted}");
    }
    for wrong in
        ["", "-r a.txt", "numpy=1", "numpy 1.26", "flwr[simulation]", "a @ file:///b", "a; os_name=='nt'"]
    {
        assert!(Package::from(wrong).check().is_err(), "{wrong}");
    }
}

#[test]
fn no_archive_or_package_breaks_its_reader() {
    let long = "n".repeat(200) + ".py";
    let code = select(&folder_with(&[CLEAN[0], CLEAN[1], (&long, "pass")]), &[], &[]).unwrap().code;
    fuzz("the archive", Shape::Binary, &[code.archive().to_vec()], |input| {
        let mut input = input.to_vec();
        // Few changes to a header would get past its checksum.
        for block in input.chunks_exact_mut(512).filter(|block| block[257..].starts_with(b"ustar")) {
            let mut header = Header::from_byte_slice(block).clone();
            header.set_cksum();
            block.copy_from_slice(header.as_bytes());
        }
        Code::read(input.into()).is_ok()
    });
    let seeds = ["torch>=2.5,<3", "a~=1.4.post2", "b==1!2.*"].map(Vec::from);
    fuzz("a package", Shape::Text, &seeds, |input| {
        let text = String::from_utf8_lossy(input);
        let package = Package::from(&*text);
        package.is_met_by("2.5.1+cpu");
        Package::from("a>1").is_met_by(&text);
        package.check().is_ok()
    });
}
