# Two numbers that looked alike

## The problem

A site has up to two numbers in a round. Its *ring index* is its position in the cohort, and its *holder index* is its position in the committee.
A share belongs to one dealer and one holder, so much code handles both at once, as in `delivery(ring_index, holder_index)`. Both were a bare `u32`, so a swap compiled.
An independent review pointed this out. We know of no bug that it caused.

## Options

| Option | Why, or why not |
|---|---|
| Two wrapper types alone | Each use as an index would need a cast, after which the compiler again cannot tell the two apart. |
| Two wrapper types that can index any `Vec` | There are no casts, but `cohort.members[holder_index]` would still compile. |
| The `typed-index-collections` crate | Its list is not a `Vec` to the code that only iterates over it or takes a slice, and most of our code does only that. |
| **Two wrapper types, and a list that only one of them can index** | The swap no longer compiles, as an argument or as an index. |

Only the last was built, in [`secagg/src/index.rs`](../crates/core/secagg/src/index.rs). `ByRingIndex<T>` and `ByHolderIndex<T>` dereference to a `Vec`, so reading all of a list needed no change.

## The result

The change took 32 casts out of the code in `crates/core` and put in 5. It added 223 lines to the product, most of them in that one file. The test vectors in `docs/vectors` did not change, so neither did the bytes on the wire.
The compiler found no swap in the product. It did show that several test rigs use one number for both, because their first sites are also their holders. Those now convert in the open.

A site's number in the roster is still a bare `u32`. It is used by the scheduler and the retry rule, which handle neither of the other two.
