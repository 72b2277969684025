//! The system's allocator for small blocks, and huge pages for the others. Those of large blocks are used again.
//!
//! Every round fills several buffers of a model's size, on sites and nodes alike. The kernel must clear and map each
//! fresh page, which can cost more than hashing it. So a node keeps a large block that is freed as a *spare* for the next.
//! Large blocks and spares together never take more than large blocks alone once did, and the kernel may take a spare's
//! pages back if it runs short.
#![expect(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

use rustix::mm::{Advice, MapFlags, MremapFlags, ProtFlags, madvise, mmap_anonymous, mremap, munmap};

/// The allocator. Each program installs it with `#[global_allocator]`.
pub struct HugePages;

/// Keeps freed blocks as spares from now on. A node calls this. A site does not, because its trainer needs the memory.
pub fn keep_spares() {
    KEEPS_SPARES.store(true, Relaxed);
}

/// Limits the freed memory that glibc keeps. By itself glibc keeps freed blocks of up to 32 MiB, in eight heaps for
/// each core, so a process with many threads grows to many times what it uses. Call it before any thread starts.
pub(crate) fn limit_hoarding() {
    #[cfg(target_env = "gnu")]
    for (setting, value) in [
        (libc::M_MMAP_THRESHOLD, LARGE_BYTES),
        (libc::M_TRIM_THRESHOLD, LARGE_BYTES / 4),
        (libc::M_ARENA_MAX, 16),
    ] {
        // SAFETY: these settings change only where later blocks are put.
        unsafe { libc::mallopt(setting, value as libc::c_int) };
    }
}

/// The size from which a block has a mapping of its own. The system's allocator would give a freed one back to the kernel,
/// and the next would cost a fault for every small page.
const MAPPED_BYTES: usize = HUGE_PAGE_BYTES - HUGE_PAGE_BYTES / 16;
/// The size from which a freed block can be a spare.
const LARGE_BYTES: usize = 8 << 20;
/// The usual size of a huge page.
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The smallest page of any machine. A mapping is aligned at least to this.
const PAGE_BYTES: usize = 4 << 10;
const MOST_SPARES: usize = 32;

static KEEPS_SPARES: AtomicBool = AtomicBool::new(false);
static SPARES: Spares = Spares::new();

/// The large blocks that were freed.
struct Spares(Mutex<[Option<Mapping>; MOST_SPARES]>);

/// Pages that nothing else refers to. They are unmapped when this is dropped.
struct Mapping {
    start: *mut u8,
    len: usize,
}

// SAFETY: small blocks go to `System` unchanged. Any other is the start of a mapping that is at least as long and as
// aligned, and that is given to nobody else until the block is freed. The layout tells the two kinds apart.
unsafe impl GlobalAlloc for HugePages {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(len) = mapped_len(layout) else { return unsafe { System.alloc(layout) } };
        SPARES.take(len).or_else(|| Mapping::fresh(len)).map_or(null_mut(), Mapping::into_block)
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let Some(len) = mapped_len(layout) else { return unsafe { System.alloc_zeroed(layout) } };
        // SAFETY: the mapping is at least as long as the block.
        let cleared = SPARES.take(len).inspect(|spare| unsafe { spare.start.write_bytes(0, layout.size()) });
        cleared.or_else(|| Mapping::fresh(len)).map_or(null_mut(), Mapping::into_block)
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that this layout is valid.
        let new = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        match (mapped_len(layout), mapped_len(new)) {
            (None, None) => unsafe { System.realloc(block, layout, size) },
            (Some(len), Some(new_len)) => {
                if new_len >= LARGE_BYTES {
                    SPARES.shed(new_len.saturating_sub(if len >= LARGE_BYTES { len } else { 0 }));
                }
                let mut mapping = Mapping { start: block, len };
                let (is_resized, start) = (mapping.resize(new_len), mapping.into_block());
                if is_resized { start } else { null_mut() }
            }
            // SAFETY: both blocks hold at least the bytes that are copied, and the old one is not used again.
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match mapped_len(layout) {
            Some(len) if len >= LARGE_BYTES && KEEPS_SPARES.load(Relaxed) => {
                SPARES.keep(Mapping { start: block, len })
            }
            Some(len) => drop(Mapping { start: block, len }),
            None => unsafe { System.dealloc(block, layout) },
        }
    }
}

/// The length of a block's mapping, or `None` if the block is left to the system's allocator.
fn mapped_len(layout: Layout) -> Option<usize> {
    let size = layout.size();
    if size < MAPPED_BYTES || layout.align() > PAGE_BYTES {
        return None;
    }
    // A huge page takes all its memory at the first touch, so a block that would waste much of one ends in small pages.
    let whole = size.next_multiple_of(HUGE_PAGE_BYTES);
    Some(if size >= LARGE_BYTES || whole - size < size / 8 {
        whole
    } else {
        size.next_multiple_of(PAGE_BYTES)
    })
}

impl Spares {
    const fn new() -> Self {
        Self(Mutex::new([const { None }; MOST_SPARES]))
    }

    fn keep(&self, mapping: Mapping) {
        // SAFETY: nobody needs the contents. A page that is written again is no longer the kernel's to take.
        _ = unsafe { madvise(mapping.start.cast(), mapping.len, Advice::LinuxFree) };
        if let Some(place) = self.lock().iter_mut().find(|place| place.is_none()) {
            *place = Some(mapping);
        }
    }

    /// The spare that is nearest in length, made exactly that long. If it must grow, others are freed to make up for it.
    fn take(&self, len: usize) -> Option<Mapping> {
        if len < LARGE_BYTES {
            return None;
        }
        let mut spare = self.take_nearest(len)?;
        self.shed(len.saturating_sub(spare.len));
        spare.resize(len).then_some(spare)
    }

    /// Gives this many bytes of the spares back to the kernel, or all of them.
    fn shed(&self, mut bytes: usize) {
        while bytes > 0
            && let Some(mut spare) = self.take_nearest(bytes)
        {
            let left = spare.len.saturating_sub(bytes);
            bytes = bytes.saturating_sub(spare.len);
            if left >= LARGE_BYTES && spare.resize(left) {
                self.keep(spare);
            }
        }
    }

    fn take_nearest(&self, len: usize) -> Option<Mapping> {
        let distance =
            |place: &&mut Option<Mapping>| place.as_ref().map_or(usize::MAX, |it| it.len.abs_diff(len));
        self.lock().iter_mut().min_by_key(distance)?.take()
    }

    fn lock(&self) -> MutexGuard<'_, [Option<Mapping>; MOST_SPARES]> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Mapping {
    /// Pages of zeros. Many distributions give huge pages only to programs that ask.
    fn fresh(len: usize) -> Option<Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // Linux begins a mapping at a huge page's boundary only if its length is a whole number of them.
        let whole = len.next_multiple_of(HUGE_PAGE_BYTES);
        // SAFETY: the kernel chooses the address, so nothing is replaced. The advice changes no contents.
        let mut mapping = unsafe {
            let start = mmap_anonymous(null_mut(), whole, access, MapFlags::PRIVATE).ok()?;
            _ = madvise(start, whole, Advice::LinuxHugepage);
            Self { start: start.cast(), len: whole }
        };
        (whole == len || mapping.resize(len)).then_some(mapping)
    }

    /// Keeps the contents, but may move them. If it fails, the mapping is as it was.
    fn resize(&mut self, len: usize) -> bool {
        // SAFETY: nothing else refers to these pages.
        let moved = unsafe { mremap(self.start.cast(), self.len, len, MremapFlags::MAYMOVE) };
        moved.map(|start| (self.start, self.len) = (start.cast(), len)).is_ok()
    }

    fn into_block(self) -> *mut u8 {
        std::mem::ManuallyDrop::new(self).start
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing else refers to these pages.
        _ = unsafe { munmap(self.start.cast(), self.len) };
    }
}

// SAFETY: a mapping belongs to the process, and not to a thread.
unsafe impl Send for Mapping {}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: HugePages = HugePages;

    const MIB: usize = 1 << 20;

    #[test]
    fn a_zeroed_block_shows_nothing_of_an_earlier_one() {
        keep_spares();
        for mib in [20, 20, 9, 2, 3, 31] {
            let mut block = vec![0u8; mib * MIB + 1];
            assert!(block.iter().all(|byte| *byte == 0));
            std::hint::black_box(&mut block).fill(0xff);
        }
    }

    #[test]
    fn a_block_keeps_its_contents_as_it_grows_and_shrinks_across_both_kinds() {
        let mut block = Vec::new();
        for mib in [1, 2, 3, 9, 10, 40, 12, 5, 1] {
            block.truncate(mib * MIB / 4);
            block.reserve_exact(mib * MIB / 4 - block.len());
            block.extend(block.len() as u32..(mib * MIB / 4) as u32);
            block.shrink_to_fit();
            assert!(block.iter().copied().eq(0..(mib * MIB / 4) as u32));
        }
    }

    #[test]
    fn a_spare_is_used_again_and_a_longer_block_is_paid_for_with_other_spares() {
        let spares = Spares::new();
        let kept_mib = || spares.lock().iter().flatten().map(|spare| spare.len / MIB).sum::<usize>();
        [10, 20, 20, 20].into_iter().for_each(|mib| spares.keep(Mapping::fresh(mib * MIB).unwrap()));
        let short = spares.take(10 * MIB).unwrap();
        assert_eq!((short.len / MIB, kept_mib()), (10, 60));
        let long = spares.take(50 * MIB).unwrap();
        assert_eq!((long.len / MIB, kept_mib()), (50, 10));
    }
}
