//! Keeps the system's configuration of `ssh` usable in a user namespace.
//!
//! Root's files seem to be nobody's there, and `ssh` includes only files of root or of its own user. So each file that it
//! would have accepted outside is covered with a copy, which belongs to the trainer's user.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::mount::mount_bind;

/// The contents of root's files that the system's configuration includes, by their real paths.
pub struct Included(BTreeMap<PathBuf, Vec<u8>>);

const FOLDER: &str = "/etc/ssh";

impl Included {
    /// Call it before entering the namespace, while the files' owners still show.
    pub fn find() -> Self {
        let mut found = BTreeMap::new();
        let mut unread = named_in(&fs::read(Path::new(FOLDER).join("ssh_config")).unwrap_or_default());
        let is_trusted =
            |about: fs::Metadata| about.is_file() && about.uid() == 0 && about.mode() & 0o022 == 0;
        while let Some(path) = unread.pop() {
            if let Ok(path) = path.canonicalize()
                && !found.contains_key(&path)
                && path.metadata().is_ok_and(is_trusted)
                && let Ok(config) = fs::read(&path)
            {
                unread.extend(named_in(&config));
                found.insert(path, config);
            }
        }
        Self(found)
    }

    /// Puts the copies into `scratch`. A failure is left for `ssh` to report, since most trainers never run it.
    pub fn cover_with_copies(self, scratch: &Path) {
        for (number, (path, config)) in self.0.into_iter().enumerate() {
            _ = cover(&path, &config, &scratch.join(format!("ssh-{number}")));
        }
    }
}

fn cover(path: &Path, config: &[u8], copy: &Path) -> io::Result<()> {
    File::options().write(true).create_new(true).mode(0o444).open(copy)?.write_all(config)?;
    Ok(mount_bind(copy, path)?)
}

/// The files of each `Include` line. A name with a wildcard stands for all files in its folder.
fn named_in(config: &[u8]) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for line in String::from_utf8_lossy(config).lines() {
        let mut words = line.split([' ', '\t', '=', '"']).filter(|word| !word.is_empty());
        if !words.next().is_some_and(|keyword| keyword.eq_ignore_ascii_case("include")) {
            continue;
        }
        for pattern in words {
            let path = Path::new(FOLDER).join(pattern);
            match path.parent().filter(|_| pattern.contains(['*', '?', '['])) {
                Some(folder) => {
                    files.extend(fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path()))
                }
                None => files.push(path),
            }
        }
    }
    files
}
