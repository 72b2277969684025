//! What this machine can do to an 80 MB update, in GB/s, as one line of JSON.
//!
//! Each rate is given for one core alone and for all at once, since cores share caches, memory and often their
//! arithmetic units.

use std::hint::black_box;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128, Block};
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use serde_json::{Value, json};
use wardround_yardstick::{WORDS, seconds};

const BYTES: usize = 4 * WORDS;
const TILE_BLOCKS: usize = 640;
const MASKS: usize = 16;
const TLS_RECORD_BYTES: usize = 16 << 10;

fn main() {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let disk = BYTES as f64 / 1e9 / seconds(1, write_and_sync);
    println!("{}", json!({ "cores": cores, "one": rates(1), "all": rates(cores), "disk": disk }));
}

fn rates(threads: usize) -> Value {
    let rate = |seconds: f64| (threads * BYTES) as f64 / 1e9 / seconds;
    json!({
        "mask": rate(seconds(threads, mask) / MASKS as f64),
        "hash": rate(seconds(threads, hash)),
        "encrypt": rate(seconds(threads, encrypt)),
        "fold": rate(seconds(threads, fold)),
        "loopback": rate(seconds(threads, loopback)),
    })
}

/// Builds each tile's counter blocks once, and encrypts them under every key with the widest AES that the CPU has.
fn mask() -> impl FnMut() {
    let keys: Vec<_> = (0..MASKS).map(|key| Aes128::new(&[key as u8; 16].into())).collect();
    let mut sum = vec![1; WORDS];
    let [mut counters, mut stream] = [(); 2].map(|()| vec![Block::default(); TILE_BLOCKS]);
    move || {
        for (index, tile) in sum.chunks_mut(4 * TILE_BLOCKS).enumerate() {
            for (block, counter) in counters.iter_mut().zip((index * TILE_BLOCKS) as u128..) {
                *block = counter.to_le_bytes().into();
            }
            for key in &keys {
                key.encrypt_blocks_b2b(&counters, &mut stream).expect("the buffers are equally long");
                add(tile, Block::slice_as_flattened(&stream));
            }
        }
    }
}

fn hash() -> impl FnMut() {
    let update = vec![7; BYTES];
    move || _ = black_box(blake3::hash(&update))
}

fn encrypt() -> impl FnMut() {
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[1; 16]).expect("the key has 128 bits"));
    let mut update = vec![7; BYTES];
    move || {
        for record in update.chunks_mut(TLS_RECORD_BYTES) {
            let nonce = Nonce::assume_unique_for_key([0; 12]);
            _ = black_box(key.seal_in_place_separate_tag(nonce, Aad::empty(), record));
        }
    }
}

fn fold() -> impl FnMut() {
    let (mut sum, update) = (vec![1; WORDS], vec![7; BYTES]);
    move || add(black_box(&mut sum), &update)
}

/// The receiver has a thread of its own, so one transfer takes two cores.
fn loopback() -> impl FnMut() {
    let listener = TcpListener::bind("127.0.0.1:0").expect("a port is free");
    let mut sender = listener.local_addr().and_then(TcpStream::connect).expect("loopback is up");
    let (mut receiver, _) = listener.accept().expect("the sender has dialled");
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 18];
        while receiver.read(&mut buffer).is_ok_and(|bytes| bytes > 0) {}
    });
    let update = vec![7; BYTES];
    move || sender.write_all(&update).expect("the receiver reads to the end")
}

fn write_and_sync() -> impl FnMut() {
    let model = vec![7; BYTES];
    move || {
        let mut file = tempfile::tempfile().expect("there is a folder for temporary files");
        file.write_all(&model).and_then(|()| file.sync_all()).expect("it has room for a model");
    }
}

fn add(sum: &mut [u32], bytes: &[u8]) {
    for (word, chunk) in sum.iter_mut().zip(bytes.as_chunks().0) {
        *word = word.wrapping_add(u32::from_le_bytes(*chunk));
    }
}
