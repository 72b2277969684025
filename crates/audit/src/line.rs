//! Reading lines of bounded length.

use std::io::{self, BufRead, Read};

/// Far above the longest real line, which names every site of a round. It only keeps a damaged or hostile
/// file from filling memory.
pub(crate) const MAX_LINE_BYTES: usize = 16 << 20;

/// Replaces `line` with the next one, less its newline. At the end of the input, or if the line is
/// unfinished or too long, it returns false and `line` has what was read.
pub(crate) fn read_line(input: &mut impl BufRead, line: &mut Vec<u8>) -> io::Result<bool> {
    line.clear();
    input.take(MAX_LINE_BYTES as u64 + 1).read_until(b'\n', line)?;
    Ok(line.pop_if(|byte| *byte == b'\n').is_some())
}
