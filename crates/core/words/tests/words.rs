//! Packed arithmetic against plain integers, at every width.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use wardround_words::{Malformed, Sign, Stream, Width, Words};

fn widths() -> impl Iterator<Item = Width> {
    (0..=u8::MAX).filter_map(Width::new)
}

fn reduced(width: Width, value: i64) -> i64 {
    let spare = 64 - width.bits();
    (value << spare) >> spare
}

/// Many are all ones or near zero, since those make the longest carries.
fn values(len: usize, rng: &mut StdRng) -> Vec<i64> {
    (0..len).map(|_| if rng.random() { rng.random() } else { rng.random_range(-2..=2) }).collect()
}

#[test]
fn a_width_is_from_1_to_64_bits_and_holds_both_signs() {
    assert!(widths().map(Width::bits).eq(1..=64));
    let bits = [0, 1, 127, 128, u64::MAX].map(|magnitude| Width::holding(magnitude).bits());
    assert_eq!(bits, [1, 2, 8, 9, 64]);
}

#[test]
fn words_are_packed_from_the_least_bit_of_the_first_byte() {
    let words = Words::from_signed(Width::new(3).unwrap(), &[1, -1, 10]);
    assert_eq!(words.as_bytes(), [0b10_111_001, 0]);
    assert_eq!(words.to_signed(), [1, -1, 2]);
}

#[test]
fn narrow_words_are_packed_and_read_in_32_bits_as_they_are_in_64() {
    let rng = &mut StdRng::seed_from_u64(1);
    for (width, len) in widths().take(24).flat_map(|width| (0..300).map(move |len| (width, len))) {
        let values = values(len, rng);
        let words = Words::from_signed(width, &values);
        assert_eq!(Words::from_narrow(width, &Vec::from_iter(values.iter().map(|&it| it as i32))), words);
        for more_bytes in [0, 40] {
            let mut read = vec![0; len];
            wardround_words::read_narrow(
                width,
                &[words.as_bytes(), &vec![255; more_bytes]].concat(),
                &mut read,
            );
            assert!(read.into_iter().map(i64::from).eq(words.to_signed()), "{len} words of {width:?}");
        }
    }
}

#[test]
fn sums_and_differences_are_those_of_the_integers_modulo_the_width() {
    let rng = &mut StdRng::seed_from_u64(1);
    for width in widths() {
        for len in [0, 1, 63, 64, 65, 70_000 / width.bits()] {
            let (a, b) = (values(len, rng), values(len, rng));
            let expected = |rule: fn(i64, i64) -> i64| {
                Vec::from_iter(a.iter().zip(&b).map(|(&a, &b)| reduced(width, rule(a, b))))
            };
            let (mut sum, other) = (Words::from_signed(width, &a), Words::from_signed(width, &b));
            let mut difference = sum.clone();
            sum.add(&other);
            difference.subtract(&other);
            assert_eq!(sum.to_signed(), expected(i64::wrapping_add), "{width:?}");
            assert_eq!(difference.to_signed(), expected(i64::wrapping_sub), "{width:?}");
            let first = rng.random_range(0..=len);
            let mut part = vec![0; rng.random_range(0..=(len - first).min(20))];
            sum.read_signed(first, &mut part);
            assert_eq!(part, sum.to_signed()[first..][..part.len()]);
            assert_eq!(Words::from_bytes(width, len, difference.as_bytes()), Ok(difference));
        }
    }
}

#[test]
fn a_mask_at_any_offset_adds_the_streams_own_bits() {
    let rng = &mut StdRng::seed_from_u64(2);
    let masks =
        [(1, Sign::Plus), (2, Sign::Minus), (3, Sign::Plus)].map(|(it, sign)| (Stream::new(&[it; 16]), sign));
    for width in widths() {
        for first in [0, 128, rng.random_range(1..1000)] {
            let (row, mut expected) = (rng.random_range(0..100_000), values(70_001 / width.bits(), rng));
            let mut words = Words::from_signed(width, &expected);
            words.mask(&masks, row, first);
            for (stream, sign) in &masks {
                let mut room = Vec::new();
                let bytes = stream.words(row, 0, 5000, &mut room).as_flattened();
                let bit = |at: usize| i64::from(bytes[at / 8] >> (at % 8) & 1);
                for (index, value) in (first..).zip(&mut expected) {
                    let word =
                        (0..width.bits()).fold(0, |word, it| word | bit(index * width.bits() + it) << it);
                    *value =
                        if *sign == Sign::Plus { value.wrapping_add(word) } else { value.wrapping_sub(word) };
                }
            }
            assert_eq!(words, Words::from_signed(width, &expected), "from word {first}");
        }
    }
}

#[test]
fn many_masks_at_once_give_the_same_words_as_one_at_a_time() {
    let rng = &mut StdRng::seed_from_u64(7);
    for width in widths() {
        for share_of_plus in [0.0, 0.5, 1.0] {
            let sign =
                |rng: &mut StdRng| if rng.random_bool(share_of_plus) { Sign::Plus } else { Sign::Minus };
            let count = rng.random_range(28..100);
            let masks = Vec::from_iter((0..count).map(|_| (Stream::new(&rng.random()), sign(rng))));
            let (len, first) =
                (rng.random_range(70_000..90_000) / width.bits(), 128 * rng.random_range(0..9));
            let mut words = Words::from_signed(width, &values(len, rng));
            let mut expected = words.clone();
            words.mask(&masks, 5, first);
            masks.chunks(1).for_each(|mask| expected.mask(mask, 5, first));
            assert!(words == expected, "{count} masks on words of {width:?}");
        }
    }
}

#[test]
fn a_stream_is_aes_of_the_block_and_the_row() {
    let stream = Stream::new(&[0; 16]);
    let read = |row, first, len| hex::encode(stream.words(row, first, len, &mut Vec::new()).as_flattened());
    // These are from `openssl enc -aes-128-ecb`.
    assert_eq!(read(0, 0, 4), "66e94bd4ef8a2c3b884cfa59ca342b2e");
    assert_eq!(read(2, 4, 4), "5d918f9b5f5cb585e4ebda6517a838b2");
    assert_eq!(read(2, 5, 9), read(2, 0, 14)[40..]);
}

#[test]
fn bytes_of_the_wrong_length_or_with_bits_after_the_last_word_are_refused() {
    let width = Width::new(3).unwrap();
    assert_eq!(Words::from_bytes(width, 3, &[0]), Err(Malformed::Length { expected: 2, found: 1 }));
    assert!(Words::from_bytes(width, usize::MAX, &[0]).is_err());
    assert_eq!(Words::from_bytes(width, 3, &[0, 2]), Err(Malformed::Padding));
    assert_eq!(Words::from_bytes(width, 3, &[0, 1]).unwrap().to_signed(), [0, 0, -4]);
}

#[test]
fn adding_in_place_gives_the_sums_of_the_integers_whatever_follows_the_last_word() {
    for (bits, len) in (1..=64).flat_map(|bits| [0, 1, 7, 64, 1501, 40_000].map(|len| (bits, len))) {
        let width = Width::new(bits).unwrap();
        let packed = |factor: i64| {
            let values = Vec::from_iter((1..=len as i64).map(|index| factor.wrapping_mul(index * index + 1)));
            Words::from_signed(width, &values).as_bytes().to_vec()
        };
        let (a, b) = (0x1234_5678_9abc_def1, -0x2545_f491_4f6c_dd1e);
        let (mut sum, mut other) = (packed(a), packed(b));
        if let Some(last) = other.last_mut() {
            *last |= !(u8::MAX >> (8 * sum.len() - len * width.bits()));
        }
        wardround_words::add_packed(width, len, &mut sum, &other);
        assert!(sum == packed(a + b), "{len} words of {bits} bits");
    }
}
