//! Reading lines of bounded length.

use std::io::{self, BufRead, Read};

use wardround_protocol::Line;

/// Replaces `line` with the next one, less its newline. At the end of the input, or if the line is
/// unfinished or too long, it returns false and `line` has what was read.
pub(crate) fn read_line(input: &mut impl BufRead, line: &mut Vec<u8>) -> io::Result<bool> {
    line.clear();
    input.take(Line::MAX_BYTES as u64 + 1).read_until(b'\n', line)?;
    Ok(line.pop_if(|byte| *byte == b'\n').is_some())
}

/// Whether this line of an export only stands for one that its reader may not see.
pub fn is_withheld(line: &[u8]) -> bool {
    line.starts_with(br#"{"kind":"withheld","#)
}
