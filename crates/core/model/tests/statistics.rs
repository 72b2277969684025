//! Running variances stay at zero or above, and keep their small elements, whatever their names are.

mod round;

use round::Study;
use wardround_model::{DType, Model, Optimizer, OptimizerSettings, Tensor, TensorTerms, Update};

const OPTIMIZERS: [&str; 4] = ["FedAvg", "FedAvgM", "FedAdam", "FedYogi"];
/// The first values of a new layer's scale, shift, mean and variance.
const NEW: [f32; 4] = [1.0, 0.0, 0.0, 1.0];
const PRETRAINED: [f32; 4] = [0.5, -0.25, -2.0, 0.75];

#[test]
fn no_optimizer_and_no_naming_lets_a_variance_go_below_zero() {
    for optimizer in OPTIMIZERS {
        for ((model, variance), kept) in layers(16).into_iter().flat_map(|it| [(it.clone(), 0.1), (it, 0.0)])
        {
            // The sites keep a tenth of the variance, or none. The rounding and the noise then err downwards half the time.
            let mut study = Study::new(model, named(optimizer), 10.0);
            for _ in 0..40 {
                let shrink = |name: &str, _, old: f32| if name == variance { kept * old - old } else { 0.0 };
                study.save(&at_every_site(&study.model, update(&study.model, shrink)));
                let least = values(&study.model, &variance).into_iter().fold(1.0, f64::min);
                assert!(least >= 0.0, "{optimizer} takes `{variance}` to {least}");
            }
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
fn a_vector_that_could_be_a_variance_takes_small_steps_below_zero_beside_a_large_value() {
    for dtype in [DType::F32, DType::F64] {
        let vector = |name: &str, first: f32| {
            let values = [first, 0.0, 1e-4];
            let bytes = match dtype {
                DType::F32 => values.map(f32::to_le_bytes).concat(),
                _ => values.map(|it| f64::from(it).to_le_bytes()).concat(),
            };
            (Tensor::new(name, [3], dtype), bytes)
        };
        let model = first([vector("offset", -1.0), vector("theta", 1e4)]);
        assert!(model.layout().possible_variances().eq(["theta"]));
        let mean = update(&model, |_, index, _| [0.0, -1.1e-3, -1.3e-3][index]);
        let mut study = Study::new(model.clone(), Optimizer::default(), 1.0);
        assert_eq!(study.save(&at_every_site(&model, mean)).zeroed_variances, 0);
        let saved = values(&study.model, "theta");
        assert!((saved[1] + 1.1e-3).abs() < 1e-6 && (saved[2] + 1.2e-3).abs() < 1e-6, "{saved:?}");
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
fn small_variances_survive_a_whole_round_of_a_large_model() {
    const CHANNELS: usize = 20_000;
    for (base, variance) in layers(CHANNELS) {
        let wanted = |channel: usize| [0.0, 3e-6, 900.0][channel % 3];
        let old = values(&base, &variance)[0] as f32;
        let update =
            update(&base, |name, channel, _| if name == variance { wanted(channel) - old } else { 0.0 });
        let mut study = Study::new(base.clone(), Optimizer::default(), 1e5);
        assert!(study.save(&at_every_site(&base, update)).compact_step.is_some());
        for (channel, saved) in values(&study.model, &variance).into_iter().enumerate() {
            let wanted = f64::from(wanted(channel));
            assert!(
                saved >= 0.0 && (saved - wanted).abs() < 3e-7 * wanted.max(1.0),
                "`{variance}`: {saved} for {wanted}"
            );
        }
    }
}

#[test]
fn a_large_variance_has_the_note_that_earlier_releases_signed_and_is_exact_even_without_it() {
    let model =
        Model::from_tensors([floats("bn.running_var", 1.0, 20_000), floats("w", 0.0, 1 << 20)]).unwrap();
    let limits = wardround_model::UpdateLimits::uniform(1.0);
    assert_eq!(model.layout().terms(&limits, 0.001, &Optimizer::default()).exact_tensors, [0]);
    let header = TensorTerms::default().arrange(model).bytes()[..200].to_vec();
    assert!(String::from_utf8_lossy(&header).contains(r#"{\"bn.running_var\":\"variance\"}"#));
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

fn at_every_site(model: &Model, update: Vec<f32>) -> Vec<Update> {
    vec![Update::from_flat(model.layout(), &update); round::WEIGHTS.len()]
}

fn named(optimizer: &str) -> Optimizer {
    let learning_rate = matches!(optimizer, "FedAdam" | "FedYogi").then_some(0.1);
    OptimizerSettings { name: Some(optimizer.into()), learning_rate, ..Default::default() }
        .validate()
        .unwrap()
}

/// The first element of one tensor in each of so many versions.
fn history(
    optimizer: &str,
    mut model: Model,
    name: &str,
    versions: usize,
    rule: impl Fn(&str, f32) -> f32,
) -> Vec<f64> {
    let (optimizer, mut state, mut seen) = (named(optimizer), None, Vec::new());
    for _ in 0..versions {
        let mean = update(&model, |name, _, old| rule(name, old));
        let next = optimizer.step(&model, state.as_deref(), &mean).unwrap();
        (model, state) = (Model::parse(next.model).unwrap(), next.state);
        seen.push(values(&model, name)[0]);
    }
    seen
}
