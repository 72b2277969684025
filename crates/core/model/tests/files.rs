//! Models as files, and updates as differences of their bytes.

use half::{bf16, f16};
use proptest::prelude::*;
use wardround_model::{DType, Layout, Model, ModelError, Tensor, TensorTerms, with_default_metadata};

fn assorted() -> Vec<(Tensor, Vec<u8>)> {
    vec![
        (Tensor::new("z.scalar", [], DType::I64), 7i64.to_le_bytes().to_vec()),
        (Tensor::new("empty", [0, 3], DType::F32), vec![]),
        (Tensor::new("a.mask", [3], DType::Bool), vec![1, 0, 1]),
        (Tensor::new("half", [1, 1], DType::F16), f16::ONE.to_le_bytes().to_vec()),
    ]
}

#[test]
fn a_file_round_trips_in_name_order_without_a_copy() {
    let file = Model::from_tensors(assorted()).unwrap().bytes().clone();
    let model = Model::parse(file.clone()).unwrap();
    let names: Vec<_> = model.tensors().map(|(tensor, _)| tensor.name.as_str()).collect();
    assert_eq!(names, ["a.mask", "empty", "half", "z.scalar"]);
    assert_eq!((model.layout().lengths(), model.layout().parameters()), (vec![3, 0, 1, 1], 5));
    for (tensor, data) in assorted() {
        assert_eq!(model.tensor(&tensor.name), Some((&tensor, data.as_slice())));
    }
    assert_eq!(model.bytes().as_ptr(), file.as_ptr());
}

#[test]
fn the_order_of_tensors_does_not_change_the_bytes() {
    let reversed = Model::from_tensors(assorted().into_iter().rev()).unwrap();
    assert_eq!(reversed.bytes(), Model::from_tensors(assorted()).unwrap().bytes());
}

#[test]
fn a_layout_is_sorted_however_it_arrives() {
    let tensors: Vec<_> = assorted().into_iter().map(|(tensor, _)| tensor).collect();
    let sent = postcard::to_stdvec(&tensors).unwrap();
    assert_eq!(postcard::from_bytes::<Layout>(&sent).unwrap(), Layout::new(tensors));
}

#[test]
fn bad_models_are_refused_by_name() {
    let one = |dtype, data: &[u8]| Model::from_tensors([(Tensor::new("w", [1], dtype), data)]);
    assert!(matches!(Model::parse(&b"PK\x03\x04 a pickle"[..]), Err(ModelError::Format(_))));
    assert!(matches!(one(DType::F32, &[0; 3]), Err(ModelError::WrongSize { .. })));
    assert!(matches!(Model::from_tensors(assorted().drain(1..2)), Err(ModelError::NoParameters)));
    let twice = Model::from_tensors([assorted(), assorted()].concat());
    assert!(matches!(twice, Err(ModelError::DuplicateName { .. })));
    for model in [one(DType::F32, &f32::NAN.to_le_bytes()), one(DType::BF16, &bf16::INFINITY.to_le_bytes())] {
        assert!(model.unwrap().check_finite().unwrap_err().to_string().contains("`w`"));
    }
    let header = br#"{"w":{"dtype":"F8_E4M3","shape":[1],"data_offsets":[0,1]}}"#;
    let file = [&(header.len() as u64).to_le_bytes()[..], header, &[0]].concat();
    let checked = TensorTerms::default().check_types(Model::parse(file).unwrap().layout());
    assert!(checked.unwrap_err().to_string().contains("`w` has type F8_E4M3"));
}

#[test]
fn metadata_is_added_once_wherever_a_download_is_cut() {
    let model = Model::from_tensors(assorted()).unwrap();
    let add = |start: &[u8], value| with_default_metadata(start, "format", value).unwrap();
    let whole = add(model.bytes(), "pt").unwrap();
    assert!(String::from_utf8_lossy(&whole).contains(r#""__metadata__":{"format":"pt"}"#));
    assert!(Model::parse(whole.clone()).unwrap().tensors().eq(model.tensors()));
    assert_eq!(add(&whole, "tf").unwrap(), whole);
    let data_start = model.bytes().len() - model.tensors().map(|(_, bytes)| bytes.len()).sum::<usize>();
    for cut in 0..model.bytes().len() {
        let (start, rest) = model.bytes().split_at(cut);
        let joined = add(start, "pt").map(|changed| [&changed, rest].concat());
        assert_eq!(joined.as_ref(), (cut >= data_start).then_some(&whole));
    }
}

#[test]
fn differences_are_exact_for_large_counters_and_unsigned_types() {
    let difference = |dtype: DType, new: &[u8], old: &[u8]| {
        let mut update = [0.0];
        dtype.difference(new, old, &mut update);
        update[0]
    };
    assert_eq!(difference(DType::I64, &i64::MAX.to_le_bytes(), &(i64::MAX - 3).to_le_bytes()), 3.0);
    assert_eq!(difference(DType::U8, &[1], &[255]), -254.0);
    assert_eq!(difference(DType::Bool, &[0], &[1]), -1.0);
    assert_eq!(difference(DType::BF16, &bf16::ONE.to_le_bytes(), &bf16::NEG_ONE.to_le_bytes()), 2.0);
    assert_eq!(difference(DType::F64, &(1e9 + 0.25f64).to_le_bytes(), &1e9f64.to_le_bytes()), 0.25);
}

proptest! {
    #[test]
    fn a_damaged_file_never_panics(at: prop::sample::Index, byte in b'0'..=b'9', cut in 0..2usize) {
        let mut file = Model::from_tensors(assorted()).unwrap().bytes().to_vec();
        *at.get_mut(&mut file) = byte;
        file.truncate(file.len() - cut);
        if let Ok(model) = Model::parse(file) {
            prop_assert!(model.tensors().all(|(tensor, data)| tensor.byte_len() == data.len()));
        }
    }
}
