//! Turns a block that the disk cannot read into ordinary damage, which the store finds and mends by its hashes.

use std::io::{self, ErrorKind};
use std::ops::Range;

use wardround_disk::{Fault, File};

const BLOCK_BYTES: u64 = 4096;

/// Like [`File::read_at`], but an unreadable block reads as zeros.
pub(super) fn read(file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    match file.read_at(offset, buffer) {
        Err(error) if is_bad_block(&error) => {}
        read => return read,
    }
    for part in parts_of(offset..offset + buffer.len() as u64) {
        let bytes = &mut buffer[(part.start - offset) as usize..(part.end - offset) as usize];
        match file.read_at(part.start, bytes) {
            Err(error) if is_bad_block(&error) => bytes.fill(0),
            read => read?,
        }
    }
    Ok(())
}

/// Like [`File::write_at`]. A disk replaces an unreadable block only as a whole, so such a block first gets zeros.
pub(super) fn write(file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    let error = match file.write_at(offset, bytes) {
        Err(error) if is_bad_block(&error) => error,
        written => return written,
    };
    let (len, mut has_cleared) = (file.len()?, false);
    for start in parts_of(offset..offset + bytes.len() as u64).map(|it| it.start - it.start % BLOCK_BYTES) {
        if start < len && file.read_at(start, &mut [0]).is_err_and(|error| is_bad_block(&error)) {
            file.write_at(start, &[0; BLOCK_BYTES as usize])?;
            file.set_len(len)?;
            has_cleared = true;
        }
    }
    if has_cleared { file.write_at(offset, bytes) } else { Err(error) }
}

fn is_bad_block(error: &io::Error) -> bool {
    error.kind() != ErrorKind::UnexpectedEof && Fault::of(error) == Fault::Broken
}

/// The parts of this range that lie in different blocks.
fn parts_of(bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let blocks = bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES);
    blocks
        .map(move |block| (block * BLOCK_BYTES).max(bytes.start)..((block + 1) * BLOCK_BYTES).min(bytes.end))
}
