//! The system's allocator, with a hint that large blocks should get huge pages, and a limit on what it keeps.
//!
//! Every round fills several fresh buffers of a model's size, on sites and nodes alike. In pages of 4 KiB that is
//! 20,000 faults for each. Many distributions give huge pages only to programs that ask.
#![expect(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout, System};

use rustix::mm::{Advice, madvise};

/// The size from which a block has a mapping of its own, so that the hint never fattens the heap of small objects.
const LARGE_BYTES: usize = 8 << 20;

/// The allocator. Each program installs it with `#[global_allocator]`.
pub struct HugePages;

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

// SAFETY: every call goes to `System` unchanged, and so does its result.
unsafe impl GlobalAlloc for HugePages {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        hint(unsafe { System.alloc(layout) }, layout.size())
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        hint(unsafe { System.alloc_zeroed(layout) }, layout.size())
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        hint(unsafe { System.realloc(block, layout, size) }, size)
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}

fn hint(block: *mut u8, size: usize) -> *mut u8 {
    if size >= LARGE_BYTES && !block.is_null() {
        let into_page = block.addr() % rustix::param::page_size();
        // SAFETY: the block keeps these pages mapped, and this advice changes neither their contents nor their access.
        _ = unsafe { madvise(block.wrapping_sub(into_page).cast(), into_page + size, Advice::LinuxHugepage) };
    }
    block
}
