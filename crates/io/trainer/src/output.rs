//! The trainer's standard output, which carries its messages too if a launcher has put pipes in place of the socket.
//!
//! The script, its other ranks and the launcher all print there as well. So a message comes in *frames*, which are lines
//! of the form `<wardround-link START-END/TOTAL BASE64>`. They are short enough for pipes and `srun` to keep each whole. All
//! other text is passed on. A frame that is damaged or missing ends the link, so no print can become part of an update.
//! The frames of an [encrypted](crate::link_key) message have the word `encrypted` before their bytes.

use std::fs::File;
use std::io::{self, BufWriter, ErrorKind, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use base64::prelude::{BASE64_STANDARD, Engine};
use memchr::{memchr, memmem, memrchr};
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use rustix::termios::{OptionalActions, tcgetattr, tcgetwinsize, tcsetattr, tcsetwinsize};
use tracing::warn;
use wardround_program::log_queue;

use crate::link_key::{Decryption, LinkKey};

/// Returns a standard output for a trainer, and the stream of the messages written to it. All else goes to `prints`.
pub(crate) fn open(prints: File, key: LinkKey) -> io::Result<(OwnedFd, UnixStream)> {
    let (ours, theirs) = stream_like(&prints)?;
    let (messages, received) = UnixStream::pair()?;
    log_queue::spawn_relay(move || separate(File::from(ours), prints, messages, key));
    Ok((theirs, received))
}

/// The reading and the writing end of a stream that can stand in for `prints`.
pub(crate) fn stream_like(prints: &File) -> io::Result<(OwnedFd, OwnedFd)> {
    terminal_like(prints).or_else(|_| io::pipe().map(|(reader, writer)| (reader.into(), writer.into())))
}

/// Both ends of a new terminal, if `prints` is one. A progress bar needs to know that a person is watching.
fn terminal_like(prints: &File) -> io::Result<(OwnedFd, OwnedFd)> {
    let size = tcgetwinsize(prints)?;
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let ours = openpt(flags)?;
    unlockpt(&ours)?;
    let theirs = ioctl_tiocgptpeer(&ours, flags)?;
    let mut modes = tcgetattr(&theirs)?;
    modes.make_raw();
    tcsetattr(&theirs, OptionalActions::Now, &modes)?;
    tcsetwinsize(&theirs, size)?;
    Ok((ours, theirs))
}

const MARK: &[u8] = b"<wardround-link ";
/// `srun` mixes its tasks' output in pieces of this size.
const LONGEST_FRAME: usize = 1024;
const PIECE_BYTES: usize = 1 << 16;

/// Reads `output` to its end. It drops `messages` as soon as the link ends.
fn separate(mut output: impl Read, mut prints: impl Write, messages: impl Write, key: LinkKey) {
    let messages = BufWriter::with_capacity(PIECE_BYTES, messages);
    let mut link = Some(Link { messages, key, open: None, decryption: None, is_used: false });
    let (mut piece, mut unsorted) = (vec![0; PIECE_BYTES], Vec::new());
    loop {
        match output.read(&mut piece) {
            Ok(count @ 1..) => unsorted.extend_from_slice(&piece[..count]),
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            _ => break,
        }
        let mut rest = &unsorted[..];
        loop {
            let text;
            (text, rest) = rest.split_at(start_of_frame(rest));
            _ = prints.write_all(if rest.starts_with(MARK) { without_label(text) } else { text });
            let end = match memchr(b'\n', rest) {
                Some(newline) if newline < LONGEST_FRAME => newline + 1,
                _ if rest.len() >= LONGEST_FRAME => LONGEST_FRAME,
                _ => break,
            };
            link.take_if(|link| !link.pass_on(rest[MARK.len()..end].trim_ascii_end()));
            rest = &rest[end..];
        }
        unsorted.drain(..unsorted.len() - rest.len());
        link.take_if(|link| link.messages.flush().is_err());
    }
    if !unsorted.starts_with(MARK) {
        _ = prints.write_all(&unsorted);
    }
}

/// Where the first mark begins, or else the part of one with which `bytes` end, which may be empty.
fn start_of_frame(bytes: &[u8]) -> usize {
    let begun = || (1..MARK.len()).rfind(|&length| bytes.ends_with(&MARK[..length])).unwrap_or(0);
    memmem::find(bytes, MARK).unwrap_or_else(|| bytes.len() - begun())
}

/// The text before a frame, without the number that `srun --label` puts before every line.
fn without_label(text: &[u8]) -> &[u8] {
    let (lines, last) = text.split_at(memrchr(b'\n', text).map_or(0, |newline| newline + 1));
    if last.trim_ascii_start() == b"0: " { lines } else { text }
}

struct Link<W: Write> {
    messages: BufWriter<W>,
    key: LinkKey,
    /// The `START` and `TOTAL` that the next frame must have, if a message is under way.
    open: Option<(u64, u64)>,
    /// Set if that message is encrypted.
    decryption: Option<Decryption>,
    is_used: bool,
}

impl<W: Write> Link<W> {
    /// Takes a frame without its mark, and returns whether the link goes on.
    fn pass_on(&mut self, frame: &[u8]) -> bool {
        if frame == b"end>" {
            return false;
        }
        let Some(bytes) = self.decode(frame) else {
            warn!(
                "a message on the trainer's standard output is damaged; its launcher must pass each line on whole, and \
                 only one process may send"
            );
            // The agent listens here only once something has come. An empty line is no message, so it then gives up.
            if !self.is_used {
                _ = self.messages.write_all(b"\n");
            }
            return false;
        };
        self.messages.write_all(&bytes).is_ok()
    }

    fn decode(&mut self, frame: &[u8]) -> Option<Vec<u8>> {
        let (place, encoded) = str::from_utf8(frame).ok()?.strip_suffix('>')?.split_once(' ')?;
        let (range, total) = place.split_once('/')?;
        let (start, end) = range.split_once('-')?;
        let (start, end, total): (u64, u64, u64) =
            (start.parse().ok()?, end.parse().ok()?, total.parse().ok()?);
        let encrypted = encoded.strip_prefix("encrypted ");
        let bytes = BASE64_STANDARD.decode(encrypted.unwrap_or(encoded)).ok()?;
        if self.open.is_none() {
            self.decryption = encrypted.map(|_| Decryption::default());
        }
        let is_next = (start, total) == self.open.unwrap_or((0, total))
            && encrypted.is_some() == self.decryption.is_some();
        if !is_next || end != start + bytes.len() as u64 || end > total {
            return None;
        }
        let bytes = match &mut self.decryption {
            Some(decryption) => decryption.take(&self.key, &bytes, end == total)?,
            None => bytes,
        };
        self.is_used |= !bytes.is_empty();
        self.open = (end < total).then_some((end, total));
        Some(bytes)
    }
}

#[cfg(test)]
mod tests {
    use wardround_fuzz::{Shape, fuzz};

    use super::*;

    const FIRST: &str = "<wardround-link 0-3/9 YWJj>\n";
    const SECOND: &str = "<wardround-link 3-6/9 ZGVm>\r\n";
    const THIRD: &str = "<wardround-link 6-9/9 Z2hp>\n";

    fn key() -> LinkKey {
        LinkKey::generate().unwrap()
    }

    /// The prints and the messages.
    fn separated(output: impl Read) -> (Vec<u8>, Vec<u8>) {
        let (mut prints, mut messages) = (Vec::new(), Vec::new());
        separate(output, &mut prints, &mut messages, key());
        (prints, messages)
    }

    #[test]
    fn prints_and_messages_come_apart_wherever_a_read_ends() {
        let output = format!("loading <wardround\n50%{FIRST}{SECOND} <{THIRD}done <ward");
        for cut in 0..output.len() {
            let (before, after) = output.as_bytes().split_at(cut);
            let (prints, messages) = separated(before.chain(after));
            assert_eq!(prints, b"loading <wardround\n50% <done <ward");
            assert_eq!(messages, b"abcdefghi");
        }
    }

    #[test]
    fn the_labels_of_srun_stay_only_on_prints() {
        let output = format!("0: {FIRST}1: hello\n0: {SECOND}0: {THIRD}");
        assert_eq!(separated(output.as_bytes()), (b"1: hello\n".into(), b"abcdefghi".into()));
    }

    #[test]
    fn nothing_is_passed_on_after_a_frame_that_is_lost_repeated_or_broken_into() {
        let mut seconds = vec![String::new(), FIRST.into(), "<wardround-link end>\n".into()];
        for cut in 1..SECOND.trim_end().len() {
            seconds.extend(["done\n", "loss"].map(|print| [&SECOND[..cut], print, &SECOND[cut..]].concat()));
        }
        for second in seconds {
            let (_, messages) = separated(format!("{FIRST}{second}{THIRD}{FIRST}").as_bytes());
            assert_eq!(messages, b"abc", "{second}");
        }
    }

    #[test]
    fn nothing_is_passed_on_after_a_message_that_cannot_be_decrypted() {
        for length in [9, 40, 99] {
            let bytes = BASE64_STANDARD.encode(vec![7; length]);
            let frame = format!("<wardround-link 0-{length}/{length} encrypted {bytes}>\n");
            let (_, messages) = separated(format!("{FIRST}{SECOND}{THIRD}{frame}{FIRST}").as_bytes());
            assert_eq!(messages, b"abcdefghi");
        }
    }

    #[test]
    fn a_trainer_has_a_terminal_if_the_agent_has_one() {
        let terminal = openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY).unwrap();
        assert!(rustix::termios::isatty(open(terminal.into(), key()).unwrap().0));
        assert!(!rustix::termios::isatty(open(tempfile::tempfile().unwrap(), key()).unwrap().0));
    }

    #[test]
    fn nothing_that_a_trainer_prints_upsets_the_agent() {
        fuzz("output", Shape::Text, &[format!("a{FIRST}{SECOND}b\n{THIRD}").into_bytes()], |bytes| {
            let (prints, messages) = separated(bytes);
            assert!(prints == bytes || memmem::find(bytes, MARK).is_some());
            messages.len() == 9
        });
    }
}
