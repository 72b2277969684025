//! Old files that must not pass for a node's latest log.

use std::io;
use std::sync::Arc;

use wardround_disk::{OpenFile, Volume};

use super::*;
use crate::store::file::SUCCESSOR;
use crate::store::replay::Pair;

/// The new leader's entries have replaced a longer run of the old leader's, so the later log ends at a lower index.
#[tokio::test]
async fn an_old_file_does_not_stand_in_for_a_damaged_one_that_is_later_but_shorter() {
    let begin = async |store: &mut LogStore| {
        store.set_vote(Vote::new_committed(2, 1));
        LogStore::append(store, (0..9).map(|index| entry(1, index)));
        store.flush().await.unwrap();
    };
    let old = Log::written_by(begin).await.file;
    let log = Log::written_by(async |store| {
        begin(store).await;
        store.truncate_after(Some(LogId::new_term_index(1, 2))).await.unwrap();
        for index in 3..6 {
            LogStore::append(store, [entry(2, index)]);
            store.flush().await.unwrap();
        }
    })
    .await;
    let damaged = erased(&log.file, &[log.page_of(&entry(2, 4))]);
    for files in [[&old, &damaged], [&damaged, &old]] {
        let log = Log::written_by(async |_| {}).await;
        write(log.path(), files);
        assert_eq!(mend(&[&log]), [Mending::Failed]);
        reopened(log.path()).await;
        assert!(log.is_noted_as_lost());
    }
}

#[tokio::test]
async fn an_old_file_does_not_stand_in_for_a_later_one_with_a_bad_sector() {
    let appended = async |count| {
        Log::written_by(async |store| {
            for index in 0..count {
                LogStore::append(store, [entry(1, index)]);
                store.flush().await.unwrap();
            }
        })
        .await
    };
    let (old, log) = (appended(1).await, appended(4).await);
    for (page, place) in log.pages().flat_map(|page| [(page, 0), (page, 1)]) {
        for other in [&old, &log] {
            let mut files = [(); 2].map(|()| Sectors { bytes: other.file.clone(), bad_page: None });
            files[place] = Sectors { bytes: log.file.clone(), bad_page: Some(page) };
            let pair = Pair::read(&Disk::on(Arc::new(Readable(files)), "log"), CURRENT).unwrap().unwrap();
            match pair.replay().unwrap() {
                Some(read) => assert_eq!(read.image.entries(..).count(), 4, "page {page}"),
                None => assert!(other.file == old.file, "page {page}"),
            }
        }
    }
}

/// The node crashed before it had noted the damage, and then both files went missing.
#[test]
fn a_successor_alone_does_not_hide_that_the_log_is_lost() {
    let root = tempfile::tempdir().unwrap();
    std::fs::write(root.path().join(SUCCESSOR), []).unwrap();
    let disk = Disk::open(root.path()).unwrap();
    expect_log(&disk).unwrap();
    assert!(loss::is_noted(&disk).unwrap());
}

/// A volume with a log's two files, which can only be read.
#[derive(Debug)]
struct Readable([Sectors; 2]);

#[derive(Clone, Debug)]
struct Sectors {
    bytes: Vec<u8>,
    bad_page: Option<usize>,
}

impl Volume for Readable {
    fn open(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        Ok(Box::new(self.0[usize::from(path.ends_with(CURRENT[1]))].clone()))
    }

    fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        let file = self.open(path)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read_at(0, &mut bytes).map(|()| bytes)
    }

    fn open_or_create(&self, _: &Path) -> io::Result<Box<dyn OpenFile>> {
        unreachable!()
    }

    fn create_folder(&self, _: &Path) -> io::Result<()> {
        unreachable!()
    }

    fn list(&self, _: &Path) -> io::Result<Vec<String>> {
        Ok(CURRENT.map(String::from).into())
    }

    fn rename(&self, _: &Path, _: &Path) -> io::Result<()> {
        unreachable!()
    }

    fn remove(&self, _: &Path) -> io::Result<()> {
        unreachable!()
    }

    fn sync_dir(&self, _: &Path) -> io::Result<()> {
        unreachable!()
    }

    fn free_bytes(&self, _: &Path) -> io::Result<u64> {
        unreachable!()
    }
}

impl OpenFile for Sectors {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let range = offset as usize..offset as usize + buffer.len();
        if self.bad_page.is_some_and(|page| range.contains(&(page * PAGE_BYTES))) {
            return Err(io::Error::other("a bad sector"));
        }
        buffer.copy_from_slice(&self.bytes[range]);
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.bytes.len() as u64)
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        unreachable!()
    }

    fn set_len(&self, _: u64) -> io::Result<()> {
        unreachable!()
    }

    fn sync(&self) -> io::Result<()> {
        unreachable!()
    }
}
