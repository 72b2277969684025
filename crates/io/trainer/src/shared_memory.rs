//! Memory that carries a large model to the trainer and its update back, with several threads at each end.
//!
//! It is a few *slots* in a file that has no name and lies on no disk, and it serves one task. Whoever receives offers free
//! slots on a socket of its own, and the sender answers each offer with the number of the piece that it has put there.
//! `spec/trainer-link.md` specifies that.
//!
//! The agent never maps the slots. It copies each piece into its own memory before it looks at it, so a trainer that writes
//! to a slot out of turn can only spoil the update that it is about to give anyway.

use std::fs::File;
use std::io::{self, IoSlice};
use std::mem::{self, MaybeUninit};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;

use rustix::fs::{
    FallocateFlags, MemfdFlags, Mode, SealFlags, fallocate, fchmod, fcntl_add_seals, memfd_create,
};
use rustix::io::retry_on_intr;
use rustix::net::{
    AddressFamily, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags, Shutdown, SocketFlags,
    SocketType, recv, send, sendmsg, shutdown, socketpair,
};
use tokio::io::Interest;
use tokio::net::UnixStream;

pub(crate) const SLOTS: usize = 8;
/// The trainer spends some 30 microseconds of its one interpreter on each piece, so smaller ones would not use its threads.
pub(crate) const SLOT_BYTES: usize = 2 << 20;
/// For a model and an update of fewer bytes together, the socket is about as fast as making the memory and the threads.
pub(crate) const LEAST_BYTES: u64 = 32 << 20;

/// This many copy as fast as the trainer can.
const THREADS: usize = 4;

/// The agent's side. Dropping it wakes all threads that wait for the trainer.
pub(crate) struct SharedMemory(Arc<Slots>);

/// What the trainer is sent.
pub(crate) struct TrainersEnd([OwnedFd; 2]);

/// Its calls block.
pub(crate) struct Slots {
    memory: File,
    signals: OwnedFd,
}

impl SharedMemory {
    pub fn new() -> io::Result<(Self, TrainersEnd)> {
        let memory =
            File::from(memfd_create("wardround-task", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        memory.set_len((SLOTS * SLOT_BYTES) as u64)?;
        fcntl_add_seals(&memory, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        // Only those who are handed a descriptor should have one, and not whoever can list it in `/proc`.
        fchmod(&memory, Mode::empty())?;
        let (signals, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let theirs = TrainersEnd([memory.try_clone()?.into(), theirs]);
        Ok((Self(Arc::new(Slots { memory, signals })), theirs))
    }

    pub fn slots(&self) -> Arc<Slots> {
        self.0.clone()
    }
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl TrainersEnd {
    /// Sends one byte, which carries the descriptors.
    pub async fn send(self, socket: &UnixStream) -> io::Result<()> {
        let descriptors = self.0.each_ref().map(AsFd::as_fd);
        let attempt = || {
            let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
            let mut control = SendAncillaryBuffer::new(&mut room);
            control.push(SendAncillaryMessage::ScmRights(&descriptors));
            Ok(sendmsg(socket, &[IoSlice::new(b"\n")], &mut control, SendFlags::NOSIGNAL)?)
        };
        socket.async_io(Interest::WRITABLE, attempt).await.map(drop)
    }
}

impl Slots {
    /// Waits for the trainer's first offer. If it closes its end instead, it wants the model on the socket.
    pub fn are_taken_up(&self) -> bool {
        retry_on_intr(|| recv(&self.signals, &mut [0], RecvFlags::PEEK)).is_ok_and(|(len, _)| len > 0)
    }

    /// Sends so many bytes. `read` fills a buffer from an offset among them.
    pub fn send(&self, bytes: u64, read: impl Fn(u64, &mut [u8]) -> io::Result<()> + Sync) -> io::Result<()> {
        let next = AtomicUsize::new(0);
        self.in_threads(bytes.div_ceil(SLOT_BYTES as u64) as usize, |room| {
            // A piece is chosen only once there is a slot for it, or later ones could take all the slots.
            let ([slot], piece) = (self.hear()?, next.fetch_add(1, Relaxed));
            let (start, place) = ((piece * SLOT_BYTES) as u64, place_of(slot)?);
            let len = (bytes - start).min(SLOT_BYTES as u64);
            for offset in (0..len).step_by(COPIED_BYTES) {
                room.resize(COPIED_BYTES.min((len - offset) as usize), 0);
                read(start + offset, room)?;
                self.memory.write_all_at(room, place + offset)?;
            }
            self.say([slot, piece])
        })
    }

    /// Fills all of `parts`, in order, with what the trainer sends. The slots are empty afterwards.
    pub fn receive<'a>(&self, parts: impl Iterator<Item = &'a mut [u8]>) -> io::Result<()> {
        let pieces = cut_into_pieces(parts);
        let (count, offered) = (pieces.len(), AtomicUsize::new(SLOTS));
        let pieces = Mutex::new(pieces);
        (0..SLOTS.min(count)).try_for_each(|slot| self.say([slot]))?;
        let received = self.in_threads(count, |_| {
            let [slot, piece] = self.hear()?;
            let parts = pieces.lock().unwrap().get_mut(piece).map(mem::take).filter(|it| !it.is_empty());
            let mut place = place_of(slot)?;
            for part in
                parts.ok_or_else(|| invalid("it sent a piece twice, or one that its update does not have"))?
            {
                self.memory.read_exact_at(part, place)?;
                place += part.len() as u64;
            }
            if offered.fetch_add(1, Relaxed) < count { self.say([slot]) } else { Ok(()) }
        });
        // Children of the trainer may keep the file open for long.
        let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        _ = fallocate(&self.memory, hole, 0, (SLOTS * SLOT_BYTES) as u64);
        received
    }

    /// Calls `work` so many times, with a buffer of its thread. The first failure ends all waiting, and is returned.
    fn in_threads(
        &self,
        times: usize,
        work: impl Fn(&mut Vec<u8>) -> io::Result<()> + Sync,
    ) -> io::Result<()> {
        let (begun, failure) = (AtomicUsize::new(0), Mutex::new(None));
        let serve = || {
            let mut room = Vec::new();
            while begun.fetch_add(1, Relaxed) < times {
                if let Err(error) = work(&mut room) {
                    failure.lock().unwrap().get_or_insert(error);
                    return self.close();
                }
            }
        };
        thread::scope(|scope| {
            // If the system has no more threads, this one does it all.
            (1..THREADS)
                .for_each(|_| _ = thread::Builder::new().name("trainer".into()).spawn_scoped(scope, serve));
            serve();
        });
        failure.into_inner().unwrap().map_or(Ok(()), Err)
    }

    fn say<const N: usize>(&self, numbers: [usize; N]) -> io::Result<()> {
        let message = numbers.map(|number| (number as u32).to_le_bytes());
        retry_on_intr(|| send(&self.signals, message.as_flattened(), SendFlags::NOSIGNAL))?;
        Ok(())
    }

    fn hear<const N: usize>(&self) -> io::Result<[usize; N]> {
        let mut message = [[0; 4]; N];
        match retry_on_intr(|| recv(&self.signals, message.as_flattened_mut(), RecvFlags::TRUNC))? {
            (_, 0) => Err(io::ErrorKind::UnexpectedEof.into()),
            (_, len) if len == 4 * N => Ok(message.map(|number| u32::from_le_bytes(number) as usize)),
            _ => Err(invalid("its message about the shared memory has the wrong length")),
        }
    }

    fn close(&self) {
        _ = shutdown(&self.signals, Shutdown::Both);
    }
}

/// What is read and written at a time. It stays in a core's cache.
const COPIED_BYTES: usize = 256 << 10;

/// For each piece, the places that it fills. None is empty.
fn cut_into_pieces<'a>(parts: impl Iterator<Item = &'a mut [u8]>) -> Vec<Vec<&'a mut [u8]>> {
    let (mut pieces, mut bytes) = (Vec::new(), 0);
    for mut part in parts {
        while !part.is_empty() {
            let len = part.len().min(SLOT_BYTES - bytes % SLOT_BYTES);
            pieces.resize_with(bytes / SLOT_BYTES + 1, Vec::new);
            pieces[bytes / SLOT_BYTES].extend(part.split_off_mut(..len));
            bytes += len;
        }
    }
    pieces
}

fn place_of(slot: usize) -> io::Result<u64> {
    let place = (slot < SLOTS).then(|| (slot * SLOT_BYTES) as u64);
    place.ok_or_else(|| invalid("it named a slot that the shared memory does not have"))
}

fn invalid(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

#[cfg(test)]
mod tests {
    use rustix::fs::ftruncate;

    use super::*;

    /// The agent, and a trainer that uses the same code.
    fn pair() -> (SharedMemory, Slots) {
        let (agent, TrainersEnd([memory, signals])) = SharedMemory::new().unwrap();
        (agent, Slots { memory: memory.into(), signals })
    }

    #[test]
    fn bytes_arrive_in_their_places_and_the_trainer_cannot_change_them_afterwards() {
        let (agent, trainer) = pair();
        let sent = Vec::from_iter((0..=250).cycle().take(3 * SLOT_BYTES / 2)).repeat(SLOTS + 1);
        let mut parts = [5, 0, 3 * SLOT_BYTES, 1, sent.len() - 3 * SLOT_BYTES - 6].map(|len| vec![0; len]);
        let read = |offset: u64, bytes: &mut [u8]| io::Read::read_exact(&mut &sent[offset as usize..], bytes);
        thread::scope(|scope| {
            scope.spawn(|| trainer.send(sent.len() as u64, read).unwrap());
            agent.slots().receive(parts.iter_mut().map(|part| &mut part[..])).unwrap();
        });
        let mut slots = vec![1; SLOTS * SLOT_BYTES];
        trainer.memory.read_exact_at(&mut slots, 0).unwrap();
        assert!(slots == vec![0; slots.len()], "nothing of the update is left");
        trainer.memory.write_all_at(&vec![7; slots.len()], 0).unwrap();
        assert!(parts.concat() == sent);
        assert!([0, 1 << 40].iter().all(|&len| ftruncate(&trainer.memory, len).is_err()));
    }

    #[test]
    fn a_false_message_or_a_trainer_that_has_gone_fails_the_transfer() {
        let lies: [&[&[u32]]; 6] =
            [&[&[0, 0], &[1, 0]], &[&[0, 2]], &[&[SLOTS as u32, 0]], &[&[0]], &[&[0, 0, 0]], &[&[0, 0]]];
        for (index, messages) in lies.into_iter().enumerate() {
            let (agent, trainer) = pair();
            for message in messages {
                send(&trainer.signals, bytemuck::cast_slice(message), SendFlags::empty()).unwrap();
            }
            let _trainer = Some(trainer).filter(|_| index + 1 < lies.len());
            assert!(
                agent.slots().receive([&mut vec![0; SLOT_BYTES + 1][..]].into_iter()).is_err(),
                "{index}"
            );
        }
    }

    #[test]
    fn the_end_of_the_task_frees_the_threads_that_wait_for_a_silent_trainer() {
        let (agent, trainer) = pair();
        let slots = agent.slots();
        let waiting = thread::spawn(move || slots.receive([&mut [0][..]].into_iter()));
        assert!(trainer.are_taken_up());
        drop(agent);
        assert!(waiting.join().unwrap().is_err());
    }
}
