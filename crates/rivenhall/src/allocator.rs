//! The global allocator: mimalloc behind a per-thread stack of freed blocks for each size class.
//!
//! mimalloc reuses a freed block only after all other free blocks of its page, so a short-lived
//! buffer is never in the CPU's cache. A stack returns the block that was used last
//! (`journal/decisions/allocator.md`).

#![expect(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

/// Above the size of a TLS record.
const MAX_CACHED_BYTES: usize = 32 << 10;
const MIN_BLOCK_BYTES: usize = 16;
/// As in mimalloc, so that rounding a size up wastes no more memory than it does.
const CLASSES_PER_DOUBLING: usize = 4;
const CLASS_COUNT: usize = SizeClass::from_size(MAX_CACHED_BYTES).0 + 1;
const STACK_CAPACITY: usize = 15;

thread_local! {
    static CACHE: ThreadCache = const { ThreadCache([const { BlockStack::new() }; CLASS_COUNT]) };
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct SizeClass(usize);

impl SizeClass {
    fn from_layout(layout: Layout) -> Option<Self> {
        (layout.size() <= MAX_CACHED_BYTES && layout.align() <= MIN_BLOCK_BYTES)
            .then(|| Self::from_size(layout.size()))
    }

    /// `size_bytes` must not be 0.
    const fn from_size(size_bytes: usize) -> Self {
        let unit_index = (size_bytes - 1) / MIN_BLOCK_BYTES;
        let shift = ((unit_index / CLASSES_PER_DOUBLING) | 1).ilog2() as usize;
        Self(shift * CLASSES_PER_DOUBLING + (unit_index >> shift))
    }

    /// The layout with which mimalloc allocates and frees every block of this class.
    fn get_layout(self) -> Layout {
        let shift = (self.0 / CLASSES_PER_DOUBLING).saturating_sub(1);
        let unit_count = (self.0 - shift * CLASSES_PER_DOUBLING + 1) << shift;
        // SAFETY: the alignment is a power of two, and the size is at most `MAX_CACHED_BYTES`.
        unsafe { Layout::from_size_align_unchecked(unit_count * MIN_BLOCK_BYTES, MIN_BLOCK_BYTES) }
    }
}

/// Not a linked list, which would touch a block that has left the CPU's cache only to free it.
struct BlockStack {
    length: Cell<usize>,
    blocks: [Cell<*mut u8>; STACK_CAPACITY],
}

impl BlockStack {
    const fn new() -> Self {
        Self { length: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; _] }
    }

    fn pop(&self) -> Option<*mut u8> {
        let index = self.length.get().checked_sub(1)?;
        self.length.set(index);
        self.blocks.get(index).map(Cell::get)
    }

    /// `None` if the stack is full.
    fn push(&self, block: *mut u8) -> Option<()> {
        self.blocks.get(self.length.get())?.set(block);
        self.length.update(|length| length + 1);
        Some(())
    }
}

/// Indexed by size class.
struct ThreadCache([BlockStack; CLASS_COUNT]);

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for (index, stack) in self.0.iter().enumerate() {
            while let Some(block) = stack.pop() {
                // SAFETY: a stack owns its blocks, which have the layout of its class.
                unsafe { MiMalloc.dealloc(block, SizeClass(index).get_layout()) }
            }
        }
    }
}

/// `None` once the thread's cache has been dropped.
fn access_stack<T>(class: SizeClass, access: impl FnOnce(&BlockStack) -> Option<T>) -> Option<T> {
    CACHE.try_with(|cache| access(cache.0.get(class.0)?)).ok()?
}

pub(crate) struct CachingAllocator;

// SAFETY: every block comes from mimalloc, with the caller's layout or with that of its class, whose
// size and alignment are at least as large. A block is in at most one stack, and only while it is free.
unsafe impl GlobalAlloc for CachingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::from_layout(layout);
        let block = class.and_then(|class| access_stack(class, BlockStack::pop));
        // SAFETY: neither layout has a size of 0.
        block.unwrap_or_else(|| unsafe {
            MiMalloc.alloc(class.map_or(layout, SizeClass::get_layout))
        })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = SizeClass::from_layout(layout);
        if class.and_then(|class| access_stack(class, |stack| stack.push(block))).is_none() {
            // SAFETY: `alloc` passed the same layout.
            unsafe { MiMalloc.dealloc(block, class.map_or(layout, SizeClass::get_layout)) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's contract is that of both allocation functions, and a block that is
        // not null has `layout.size()` bytes.
        unsafe {
            // mimalloc does not touch pages that the kernel has zeroed.
            if SizeClass::from_layout(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` forms a valid layout, and that it owns
        // `block`. The copy stays within both blocks, which are distinct.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match [layout, new_layout].map(SizeClass::from_layout) {
                [None, None] => MiMalloc.realloc(block, layout, new_size),
                [class, new_class] if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_size_has_the_smallest_class_that_holds_it() {
        for size_bytes in 1..=MAX_CACHED_BYTES {
            let expected =
                (0..CLASS_COUNT).find(|&index| SizeClass(index).get_layout().size() >= size_bytes);
            assert_eq!(Some(SizeClass::from_size(size_bytes).0), expected);
        }
    }

    #[test]
    fn last_freed_block_is_reused_and_zeroed_on_request() {
        let ones = std::hint::black_box(vec![1_u8; 3000]);
        let address = ones.as_ptr().addr();
        drop(ones);
        let zeros = std::hint::black_box(vec![0_u8; 2900]);
        assert_eq!(zeros.as_ptr().addr(), address);
        assert_eq!(zeros, [0; 2900]);
    }

    #[test]
    fn contents_survive_resizing_across_classes_and_threads() {
        let sizes = (1..4 * MAX_CACHED_BYTES).step_by(997);
        let create_buffer = |size_bytes| {
            let mut buffer = Vec::new();
            (0..size_bytes).for_each(|index| buffer.push((index + size_bytes) as u8));
            buffer
        };
        let thread = std::thread::spawn(move || Vec::from_iter(sizes.map(create_buffer)));
        for mut buffer in thread.join().unwrap() {
            let expected = create_buffer(buffer.len());
            while !buffer.is_empty() {
                buffer.shrink_to_fit();
                assert!(expected.starts_with(&buffer));
                buffer.truncate(buffer.len() * 7 / 8);
            }
        }
    }

    #[test]
    fn alignment_above_that_of_a_block_is_respected() {
        #[repr(align(256))]
        struct Aligned(#[expect(dead_code)] u8);
        drop(std::hint::black_box([(); 8].map(|()| vec![1_u8; 256])));
        let values = std::hint::black_box([0; 8].map(|value| Box::new(Aligned(value))));
        assert!(values.iter().all(|value| (&raw const **value).is_aligned()));
    }
}
