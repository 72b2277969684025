//! Running variances stay at zero or above, and keep their small elements, whatever their names are.

use wardround_model::{DType, Model, OptimizerSettings, Tensor, TensorTerms, UpdateLimits};
use wardround_secagg::encoding::{Calibration, ClipNorm, Mean, Rounding, UploadFormat, Verdict, Weights};

const OPTIMIZERS: [&str; 4] = ["FedAvg", "FedAvgM", "FedAdam", "FedYogi"];
/// The first values of a new layer's scale, shift, mean and variance.
const NEW: [f32; 4] = [1.0, 0.0, 0.0, 1.0];
const PRETRAINED: [f32; 4] = [0.5, -0.25, -2.0, 0.75];

#[test]
fn no_optimizer_and_no_naming_lets_a_variance_go_below_zero() {
    for optimizer in OPTIMIZERS {
        for (model, variance) in layers(2) {
            // The sites keep a tenth of the variance, and rounding errs downwards.
            let shrink = |name: &str, old: f32| if name == variance { -0.9 * old - 1e-9 } else { 0.0 };
            let least = history(optimizer, model, &variance, 40, shrink).into_iter().fold(1.0, f64::min);
            assert!(least >= 0.0, "{optimizer} takes `{variance}` to {least}");
        }
    }
}

#[test]
fn numbered_statistics_get_the_plain_mean_under_every_optimizer() {
    for optimizer in OPTIMIZERS {
        for model in [numbered(PRETRAINED, true, 2), numbered(NEW, false, 2)] {
            for (name, is_plain) in [("8", false), ("9", false), ("10", true), ("11", true)] {
                let seen = history(optimizer, model.clone(), name, 2, |_, _| 8.0);
                assert_eq!(
                    seen[1] - seen[0] == 8.0,
                    is_plain || optimizer == "FedAvg",
                    "{optimizer}, {name}"
                );
            }
        }
    }
}

#[test]
fn sites_can_still_train_a_scale_below_zero() {
    let layer_norm = || [floats("1", 1.0, 2), floats("2", 0.0, 2)];
    // After a bias of its own shape, the scale could be a variance.
    let after_a_bias = first([floats("0", -0.5, 2)].into_iter().chain(layer_norm()));
    assert!(
        String::from_utf8_lossy(after_a_bias.bytes()).contains("possible"),
        "its header has no such note"
    );
    for model in [first(layer_norm()), after_a_bias] {
        let seen = history("FedAvgM", model, "1", 2, |_, _| -2.0);
        assert!(seen[0] == -1.0 && (seen[1] + 4.8).abs() < 1e-6, "{seen:?}");
    }
}

#[test]
fn a_step_counts_just_the_variances_that_it_saves_as_zero_in_place_of_the_mean() {
    // Each is long enough to be stepped in several pieces.
    let model = first([floats("bn.running_var", 1.0, 30_000), floats("bn.weight", 1.0, 30_000)]);
    let mean = update(&model, |_, index, _| [-0.5, -1.0, -1.5][index % 3]);
    for name in ["FedAvg", "FedAvgM", "FedAdam", "FedYogi"] {
        let settings = OptimizerSettings { name: Some(name.into()), ..Default::default() };
        let next = settings.validate().unwrap().step(&model, None, &mean).unwrap();
        assert_eq!(next.zeroed_variances, 10_000);
        let saved = values(&Model::parse(next.model).unwrap(), "bn.running_var");
        assert_eq!(saved, [0.5, 0.0, 0.0].repeat(10_000));
    }
}

#[test]
fn a_shift_before_a_counter_is_not_taken_for_a_variance() {
    let model = first([floats("0", 1.0, 2), floats("1", 0.0, 2), counter("2")]);
    assert_eq!(history("FedAvg", model, "1", 1, |_, _| -2.0), [-2.0]);
}

#[test]
fn small_variances_survive_a_whole_round_of_a_packed_model() {
    const CHANNELS: usize = 20_000;
    let limits = UpdateLimits::uniform(1e5);
    for (base, variance) in layers(CHANNELS) {
        let wanted = |channel: usize| [0.0, 3e-6, 900.0][channel % 3];
        let old = values(&base, &variance)[0] as f32;
        let update =
            update(&base, |name, channel, _| if name == variance { wanted(channel) - old } else { 0.0 });
        let cohort = Weights::of([1, 2, 4]);
        let encoding = base.layout().encoding(&limits, &Calibration::default(), cohort).unwrap();
        assert!(encoding.width().doubled.is_none(), "the rest of the model is packed");
        let mut sum = vec![0u32; encoding.words()];
        for seed in 0..3 {
            let (rounding, extra) =
                (Rounding { seed, split_key: [0; 32].into() }, vec![0; wardround_model::Evaluation::WORDS]);
            let words = encoding.encode(update.clone(), &base, 1 << seed, &extra, &rounding).unwrap().words;
            sum.iter_mut().zip(words).for_each(|(sum, word)| *sum = sum.wrapping_add(word));
        }
        let Verdict::Good(Mean { values: mean, .. }) = encoding.decode(sum, cohort, 1) else {
            panic!("not saved")
        };
        let rounding = UploadFormat::Learned(encoding).most_rounding(cohort).unwrap();
        let optimizer = OptimizerSettings::default().validate().unwrap();
        let mut next = optimizer.step_by_rounded_mean(&base, None, &mean, &rounding).unwrap().model;
        base.compact_step_to(&mut next).unwrap();
        for (channel, saved) in values(&Model::parse(next).unwrap(), &variance).into_iter().enumerate() {
            let wanted = f64::from(wanted(channel));
            assert!(
                saved >= 0.0 && (saved - wanted).abs() < 3e-7 * wanted.max(1.0),
                "`{variance}`: {saved} for {wanted}"
            );
        }
    }
}

#[test]
fn a_model_without_notes_is_packed_as_before() {
    let words = |name| {
        let model = Model::from_tensors([floats(name, 1.0, 20_000), floats("w", 0.0, 1 << 20)]).unwrap();
        model.layout().likely_upload_words(&UpdateLimits::uniform(1.0))
    };
    assert_eq!(words("bn.running_var"), words("bn.weight"));
}

/// A site that expects half of its upload lets its trainer work too long, and is late for the round.
#[test]
fn a_site_expects_two_words_for_each_value_if_every_update_is_clipped() {
    let model = Model::from_tensors([floats("w", 0.0, 1 << 21)]).unwrap();
    let words_each = |clip_norm| {
        model.layout().likely_upload_words(&UpdateLimits { clip_norm, ..UpdateLimits::uniform(1.0) }) >> 21
    };
    let clip_norms = [ClipNorm::Outliers, ClipNorm::None, ClipNorm::MEDIAN, ClipNorm::Fixed(0.5)];
    assert_eq!(clip_norms.map(words_each), [1, 1, 2, 2]);
}

#[test]
fn a_first_model_whose_names_say_enough_keeps_its_bytes_and_notes_are_written_once() {
    let names = ["bn.weight", "bn.bias", "bn.running_mean", "bn.running_var"];
    let named =
        Model::from_tensors(names.into_iter().zip(NEW).map(|(name, it)| floats(name, it, 2))).unwrap();
    for model in [named, numbered(NEW, true, 2)] {
        assert_eq!(TensorTerms::default().arrange(model.clone()).bytes(), model.bytes());
    }
}

/// First models with one layer of batch normalization, each with the name of its variance.
fn layers(channels: usize) -> Vec<(Model, String)> {
    let named = |names: [&str; 4]| {
        let layer = names.into_iter().zip(NEW).map(|(name, value)| floats(name, value, channels));
        (first(layer.chain([matrix("w", channels)])), names[3].to_owned())
    };
    let numbered = |values, has_counter| (numbered(values, has_counter, channels), "11".to_owned());
    vec![
        named(["bn.weight", "bn.bias", "bn.running_mean", "bn.running_var"]),
        named(["bn/scale", "bn/bias", "bn/mean", "bn/var"]),
        numbered(PRETRAINED, true),
        numbered(NEW, false),
        numbered(PRETRAINED, false),
    ]
}

/// As Flower names PyTorch's tensors, which include a counter, or those of Keras, which do not.
fn numbered(values: [f32; 4], has_counter: bool, channels: usize) -> Model {
    let layer = (8..).zip(values).map(|(number, value)| floats(&number.to_string(), value, channels));
    first(layer.chain([matrix("7", channels)]).chain(has_counter.then(|| counter("12"))))
}

fn first(tensors: impl IntoIterator<Item = (Tensor, Vec<u8>)>) -> Model {
    TensorTerms::default().arrange(Model::from_tensors(tensors).unwrap())
}

fn floats(name: &str, value: f32, len: usize) -> (Tensor, Vec<u8>) {
    (Tensor::new(name, [len], DType::F32), value.to_le_bytes().repeat(len))
}

fn matrix(name: &str, channels: usize) -> (Tensor, Vec<u8>) {
    (Tensor::new(name, [channels, 52], DType::F32), vec![0; 4 * 52 * channels])
}

fn counter(name: &str) -> (Tensor, Vec<u8>) {
    (Tensor::new(name, [], DType::I64), vec![0; 8])
}

fn values(model: &Model, name: &str) -> Vec<f64> {
    let (tensor, bytes) = model.tensor(name).unwrap();
    tensor.dtype.values(bytes)
}

/// The update that `rule` makes of each element's tensor, index and value.
fn update(model: &Model, rule: impl Fn(&str, usize, f32) -> f32) -> Vec<f32> {
    let mut update = Vec::new();
    for (tensor, bytes) in model.tensors() {
        let elements = tensor.dtype.values(bytes).into_iter().enumerate();
        update.extend(elements.map(|(index, old)| rule(&tensor.name, index, old as f32)));
    }
    update
}

/// The first element of one tensor in each of so many versions.
fn history(
    optimizer: &str,
    mut model: Model,
    name: &str,
    versions: usize,
    rule: impl Fn(&str, f32) -> f32,
) -> Vec<f64> {
    let learning_rate = matches!(optimizer, "FedAdam" | "FedYogi").then_some(0.1);
    let settings = OptimizerSettings { name: Some(optimizer.into()), learning_rate, ..Default::default() };
    let (optimizer, mut state, mut seen) = (settings.validate().unwrap(), None, Vec::new());
    for _ in 0..versions {
        let mean = update(&model, |name, _, old| rule(name, old));
        let rounding = vec![2e-9; model.layout().tensors().len()];
        let next = optimizer.step_by_rounded_mean(&model, state.as_deref(), &mean, &rounding).unwrap();
        (model, state) = (Model::parse(next.model).unwrap(), next.state);
        seen.push(values(&model, name)[0]);
    }
    seen
}
