//! A bad study file gets an error that names the fix.

use std::collections::BTreeSet;
use std::fs;

use wardround_identity::{Time, codec};
use wardround_model::{DType, Model, Tensor, UpdateLimits};
use wardround_plan::ClipNorm;
use wardround_protocol::{Charter, Definition, Settings, StudyFile, StudyFileError};

const SMALLEST: &str = r#"name = "sepsis"
model = "first.safetensors"
rounds = 100
invite = 12
quorum = 8
expected_training_s = 600
max_samples = 20000
max_abs_update = 1.0
"#;

fn define(text: &str, weight: f32) -> Result<Definition, StudyFileError> {
    let (_folder, file) = load(text, weight);
    file?.define(Time(0))
}

/// The folder holds the first model.
fn load(text: &str, weight: f32) -> (tempfile::TempDir, Result<StudyFile, StudyFileError>) {
    let folder = tempfile::tempdir().unwrap();
    let model = Model::from_tensors([(Tensor::new("w", [1], DType::F32), weight.to_le_bytes())]).unwrap();
    fs::write(folder.path().join("first.safetensors"), model.bytes()).unwrap();
    fs::write(folder.path().join("study.toml"), text).unwrap();
    let file = StudyFile::load(&folder.path().join("study.toml"));
    (folder, file)
}

#[test]
fn a_large_study_is_not_signed_with_a_quorum_that_its_teams_would_mostly_miss() {
    let sign = |invite, quorum, more: &str| {
        let sizes = format!("invite = {invite}\nquorum = {quorum}\n{more}\n");
        let others =
            SMALLEST.lines().filter(|line| !line.starts_with("invite") && !line.starts_with("quorum"));
        let text = sizes + &Vec::from_iter(others).join("\n");
        define(&text, 0.0).map(drop).map_err(|error| error.to_string())
    };
    assert!(sign(300, 240, "").unwrap_err().contains("Set quorum = 195 or less"));
    for (invite, quorum) in [(300, 195), (300, 200), (300, 300), (30, 29)] {
        assert_eq!(sign(invite, quorum, ""), Ok(()));
    }
    assert_eq!(sign(300, 240, "accepted_risks = ['changing_sites']"), Ok(()));
}

#[test]
fn the_smallest_study_gets_its_defaults() {
    let Definition { charter, settings, .. } = define(SMALLEST, 0.0).unwrap();
    assert_eq!((charter.least_quorum, charter.colluders, settings.expected_training_ms), (8, 1, 600_000));
    assert_eq!((charter.max_rounds, charter.least_training_ms), (100, 150_000));
    assert_eq!(charter.hyperparameters, Default::default());
}

#[test]
fn some_terms_are_refused_only_before_they_are_signed() {
    for (keys, hint) in [
        ("[optimizer]\nname = 'FedYogi'\nbeta2 = 0.5", "at least 0.95"),
        ("[optimizer]\nname = 'FedYogi'\n[amendable]\noptimizer.beta2 = [0.5, 0.999]", "at least 0.95"),
        ("[metrics]\nprovenance = 'mean'", "`provenance` is a column"),
        ("[metrics]\nby_site = 'sum'", "`by_site` is a column"),
        ("[metrics]\nscored_version = 'sum'", "`scored_version` is a column"),
    ] {
        let (_folder, file) = load(&format!("{SMALLEST}{keys}"), 0.0);
        let file = file.unwrap();
        let error = file.define(Time(0)).unwrap_err().to_string();
        assert!(error.contains(hint) && file.define_as_signed(Time(0)).is_ok(), "{keys}: {error}");
    }
}

#[test]
fn a_series_with_named_sums_is_signed_only_if_all_its_runs_must_count_the_same_sites() {
    let series = |keys: &str| {
        let study = "name = 'a'\ntrain = false\nrounds = 1\ninvite = 4\nquorum = 3\nexpected_training_s = 9";
        define(&format!("{study}\n{keys}\n[sums]\ncases = {{ limit = 9.0 }}"), 0.0)
            .map_err(|it| it.to_string())
    };
    for keys in ["runs = 2", "runs = 2\nsites = ['a', 'b', 'c', 'd']"] {
        assert!(series(keys).unwrap_err().contains("could count different hospitals"), "{keys}");
    }
    for keys in
        ["runs = 1", "runs = 2\nsites = ['a', 'b', 'c']", "runs = 2\naccepted_risks = ['changing_sites']"]
    {
        assert_eq!(series(keys).map(drop), Ok(()), "{keys}");
    }
}

#[test]
fn the_default_colluders_are_at_most_a_third_of_the_quorum() {
    assert_eq!(define(&SMALLEST.replace("invite = 12", "invite = 300"), 0.0).unwrap().charter.colluders, 2);
}

#[test]
fn accepted_risks_are_signed_and_survive_both_encodings() {
    let plain = define(SMALLEST, 0.0).unwrap().charter;
    let mut digests = BTreeSet::from([plain.digest()]);
    for risks in ["'same_model'", "'few_values'", "'same_model', 'few_values'"] {
        let charter = define(&format!("{SMALLEST}accepted_risks = [{risks}]"), 0.0).unwrap().charter;
        assert!(digests.insert(charter.digest()));
        assert_eq!(codec::decode(&codec::encode(&charter)), Ok(charter.clone()));
        assert_eq!(
            serde_json::from_str::<Charter>(&serde_json::to_string(&charter).unwrap()).unwrap(),
            charter
        );
    }
}

#[test]
fn the_least_cell_is_signed_and_is_5_by_default() {
    let with = |table: &str| define(&format!("{SMALLEST}[disclosure]\n{table}"), 0.0).map(|it| it.charter);
    let plain = define(SMALLEST, 0.0).unwrap().charter;
    assert_eq!((plain.disclosure.least_cell, plain.as_old()), (5, None));
    assert_eq!(with("").unwrap(), plain);
    assert_ne!(with("least_cell = 11").unwrap().digest(), plain.digest());
    for wrong in ["least_cell = 0", "least_cell = -1", "least_cell = 2.5", "least_cells = 5"] {
        assert!(with(wrong).unwrap_err().to_string().contains("least_cell"), "{wrong}");
    }
}

#[test]
fn a_key_that_is_no_longer_needed_is_accepted_and_not_signed() {
    let charter = |more: &str| define(&format!("{SMALLEST}{more}"), 0.0).unwrap().charter;
    for line in ["answer_deadline_s = 5", "spot_check_rate = 0.5", "least_weight_cap = 2"] {
        assert_eq!(charter(line), charter(""));
    }
}

#[test]
fn runs_share_a_model_only_with_noise_or_the_accepted_risk() {
    let series = |more: &str| define(&format!("{SMALLEST}runs = 2\n{more}"), 0.0);
    assert!(matches!(series(""), Err(StudyFileError::RunsShareAModel(1, 2))));
    series("accepted_risks = ['same_model']").unwrap();
    series("privacy = { unit = 'hospital', epsilon = 3, delta = 1e-6, clip = 1 }").unwrap();
}

#[test]
fn local_tensors_are_refused_where_they_would_carry_one_patient_into_the_others_gradients() {
    let folder = tempfile::tempdir().unwrap();
    let model = Model::from_tensors(["own", "w"].map(|name| (Tensor::new(name, [1], DType::F32), [0; 4])));
    fs::write(folder.path().join("first.safetensors"), model.unwrap().bytes()).unwrap();
    let define = |key: &str, unit: &str| {
        let privacy = format!("{{ unit = '{unit}', epsilon = 3, delta = 1e-6, clip = 1 }}");
        let path = folder.path().join("study.toml");
        fs::write(&path, format!("{SMALLEST}{key} = ['own']\nprivacy = {privacy}")).unwrap();
        StudyFile::load(&path).unwrap().define(Time(0)).map(|study| study.charter.privacy.unwrap().values)
    };
    assert_eq!((define("frozen", "patient").unwrap(), define("local", "hospital").unwrap()), (1, 1));
    assert!(define("local", "patient").unwrap_err().to_string().contains("epsilon would be untrue"));
}

#[test]
fn a_setting_that_would_reach_trainers_as_something_else_is_refused() {
    for value in ["inf", "-inf", "nan", "2020-01-31", "07:30:00", "[1.0, { most = inf }]"] {
        let error = define(&format!("{SMALLEST}[settings.data]\nlimit = {value}"), 0.0).unwrap_err();
        assert!(error.to_string().contains("in [settings], `data.limit` holds"), "{value}: {error}");
    }
    let fine = define(&format!("{SMALLEST}settings = {{ a = ['inf', 1e308, -1, true] }}"), 0.0).unwrap();
    assert!(fine.settings.trainer_settings.starts_with(r#"{"a":["inf",1e"#));
}

#[test]
fn each_mistake_is_named() {
    for (right, wrong, advice) in [
        ("quorum = 8", "quorum = 13", "invite more sites"),
        ("quorum = 8", "quorum = 2", "at least colluders + 2"),
        ("quorum = 8", "quorum = 8\ncolluders = 0", "colluders must be from 1"),
        ("quorum = 8", "quorom = 8", "unknown field `quorom`"),
        ("rounds = 100", "rounds = 0", "number of versions"),
        ("= 600", "= -1", "expected_training_s"),
        ("= 1.0", "= nan", "max_abs_update"),
        ("= 1.0", "= 1e-35", "from 1e-30 to 1e30"),
        ("= 1.0", "= '1.0'", "a table of numbers"),
        ("= 1.0", "= { w = 1.0 }", "with a default"),
        ("= 1.0", "= { default = 1.0, w = 0 }", "from 1e-30 to 1e30"),
        ("= 1.0", "= { default = 1.0, '*.running_vra' = 9 }", "`*.running_vra` matches no tensor"),
        ("= 1.0", "= 1.0\ntrainable = ['lora']", "`lora` matches no tensor"),
        ("= 1.0", "= 1.0\nfrozen = ['*']", "nothing is left to average"),
        ("= 1.0", "= 1.0\nlocal = ['w']", "nothing is left to average"),
        ("max_samples = 20000", "", "max_samples is missing; set it"),
        ("= 20000", "= 0", "max_samples is 0"),
        ("= 1.0", "= 1.0\nclip_norm = 'mean'", "\"none\" or a number"),
        ("= 1.0", "= 1.0\nclip_norm = 0", "must be above 0"),
        ("= 1.0", "= 1.0\nclip_norm = inf", "must be above 0"),
        ("= 1.0", "= 1.0\nclip_norm_range = [1, 2]", "applies only to"),
        ("= 1.0", "= 1.0\nclip_norm = 'median'\nclip_norm_range = [2, 1]", "floor <= ceiling"),
        ("= 1.0", "= 1.0\nclip_norm = 'median'\nclip_norm_range = [nan, 1]", "floor <= ceiling"),
        ("first.", "other.", "check the path"),
        ("first.safetensors", "study.toml", "first model"),
        ("= 1.0", "= 1.0\n[target]\nauroc = 80", "from 0 to 1"),
        ("= 1.0", "= 1.0\n[target]\nloss = 1e-8", "at least 1e-6"),
        ("= 600", "= 600\nleast_training_s = 601", "from 0 to expected_training_s"),
        ("rounds = 100", "rounds = 100\nmax_rounds = 99", "above the signed max_rounds"),
        ("= 1.0", "= 1.0\n[amendable]\nsettings.batch = [1, 2]", "is no number in"),
        ("= 1.0", "= 1.0\n[amendable]\noptimizer.momentum = [0, 1]", "is no number in"),
        ("= 1.0", "= 1.0\n[amendable]\nmax_abs_update = [1, 2]", "is no number in"),
        ("= 1.0", "= 1.0\n[amendable]\noptimizer.learning_rate = [1, 2, 3]", "lowest and highest"),
        ("= 1.0", "= 1.0\n[amendable]\noptimizer.learning_rate = [1, inf]", "lowest and highest"),
        ("= 1.0", "= 1.0\n[amendable]\noptimizer.learning_rate = [2, 3]", "leaves out its own value"),
        ("= 1.0", "= 1.0\n[settings]\nrate = 1\n[amendable]\nsettings.rate = [0.5, 1]", "decimal point"),
    ] {
        let error = define(&SMALLEST.replace(right, wrong), 0.0).unwrap_err().to_string();
        assert!(error.contains(advice), "{wrong}: {error}");
    }
}

#[test]
fn each_mistake_in_choosing_a_model_is_told_its_fix() {
    const PRIVACY: &str = "privacy = { unit = 'hospital', epsilon = 8.0, delta = 1e-6, clip = 1.0 }";
    for (keys, advice) in [
        ("optimizer.nesterov = true", "FedAvg has no `nesterov`"),
        ("optimizer.schedule = 'step'", "expected one of `constant`"),
        ("optimizer.final_factor = 0.1", "need a schedule"),
        ("optimizer.warmup_rounds = 100", "fewer than the study's rounds"),
        ("optimizer.schedule = 'exponential'", "raise optimizer.final_factor"),
        ("optimizer = { schedule = 'cosine', decay_rounds = 99 }", "raise optimizer.final_factor"),
        ("optimizer = { schedule = 'cosine', decay_rounds = 0 }", "at least 1"),
        ("optimizer = { schedule = 'cosine', final_factor = nan }", "from 0 to 1"),
        ("optimizer.schedule = 'cosine'\nmax_rounds = 200", "set optimizer.decay_rounds"),
        ("best = 'auroc'", "a table such as"),
        ("best.patience = 3", "missing field `metric`"),
        ("best.metric = 'AUC'", "name loss, auroc"),
        ("best.metric = 'dice'\nmetrics.dice = 'mean'", "best.mode is missing"),
        (
            "best = { metric = 'h', mode = 'max' }\nmetrics.h = { kind = 'histogram', shape = [2] }",
            "a sum or a mean",
        ),
        ("best = { metric = 'loss', patience = 0 }", "at least 1"),
        ("best = { metric = 'loss', patience = 1, min_delta = -1 }", "at least 0"),
        ("best = { metric = 'loss', min_delta = 0.1 }", "needs best.patience"),
        ("best = { metric = 'loss', site = 'a' }", "add it to disclosure.shown_sites"),
        ("disclosure.shown_sites = ['a', 'b', 'c', 'd', 'e', 'f']", "raise quorum to 9"),
        ("disclosure.shown_sites = ['a', 'b', 'c', 'd', 'e']\ncolluders = 2", "raise quorum to 9"),
        ("disclosure.shown_sites = ['z']\nsites = ['a', 'b', 'c', 'd', 'e', 'f', 'g', 'h']", "not among"),
        (&format!("best.metric = 'loss'\n{PRIVACY}"), "remove [best]"),
        (&format!("score_last = true\n{PRIVACY}"), "remove [best] and score_last"),
        (&format!("disclosure.shown_sites = ['a']\n{PRIVACY}"), "remove disclosure.shown_sites"),
    ] {
        let error = define(&format!("{SMALLEST}{keys}"), 0.0).unwrap_err().to_string();
        assert!(error.contains(advice), "{keys}: {error}");
    }
}

#[test]
fn a_scoring_round_is_asked_for_and_is_a_second_sum_of_the_same_counts() {
    let charter = |keys| define(&(SMALLEST.replace("= 100", "= 1") + keys), 0.0).unwrap().charter;
    let terms = ["", "score_last = true", "best.metric = 'loss'", "best.metric = 'loss'\nscore_last = false"];
    let terms = terms.map(charter).map(|charter| (charter.scores_last, charter.metrics.exact));
    assert_eq!(terms, [(false, true), (true, false), (true, false), (false, true)]);
}

#[test]
fn the_limits_on_an_update_are_in_the_charter() {
    let limits = |text: &str| {
        let charter = define(&SMALLEST.replace("1.0", text), 0.0).unwrap().charter;
        let read: Charter = serde_json::from_str(&serde_json::to_string(&charter).unwrap()).unwrap();
        assert_eq!(read.digest(), charter.digest());
        charter.limits
    };
    assert_eq!(limits("2"), UpdateLimits::uniform(2.0));
    let by_name = [("w*".into(), 100.0)].into();
    assert_eq!(
        limits("{ default = 0.1, 'w*' = 100 }"),
        UpdateLimits { by_name, ..UpdateLimits::uniform(0.1) }
    );
    for (text, clip_norm) in [
        ("'outliers'", ClipNorm::Outliers),
        ("'none'", ClipNorm::None),
        ("0.3", ClipNorm::Fixed(0.3)),
        ("'median'", ClipNorm::Median { floor: 0.0, ceiling: f32::MAX }),
        ("'median'\nclip_norm_range = [0.01, 5]", ClipNorm::Median { floor: 0.01, ceiling: 5.0 }),
    ] {
        assert_eq!(limits(&format!("1\nclip_norm = {text}")).clip_norm, clip_norm);
    }
}

#[test]
fn a_first_model_with_nan_is_refused() {
    assert!(matches!(define(SMALLEST, f32::NAN), Err(StudyFileError::Model { .. })));
}

const HYPERPARAMETERS: &str = r#"
[optimizer]
name = "FedAvgM"
learning_rate = 0.9999999999999999
momentum = 0.8
[settings]
batch = 128
steps = 20
adam = { beta = 0.9, epsilon = 1e-8 }
[amendable]
optimizer.momentum = [0.5, 0.9]
settings.batch = [64, 256]
settings.adam.beta = [0.8, 0.99]
"#;

#[test]
fn the_operator_may_change_only_the_amendable_numbers_within_their_ranges() {
    let study = format!("{SMALLEST}{HYPERPARAMETERS}");
    let charter = define(&study, 0.0).unwrap().charter;
    for (signed, wanted, complaint) in [
        ("momentum = 0.8", "momentum = 0.5", None),
        ("batch = 128", "batch = 256", None),
        ("beta = 0.9", "beta = 0.95", None),
        ("= 600", "= 150", None),
        ("rounds = 100", "rounds = 99", None),
        (
            "momentum = 0.8",
            "momentum = 0.91",
            Some("`optimizer.momentum` to be only a number from 0.5 to 0.9"),
        ),
        ("0.9999999999999999", "1.0", Some("change of `optimizer.learning_rate`")),
        ("batch = 128", "batch = 63", Some("`settings.batch` to be only a number from 64 to 256")),
        ("batch = 128", "batch = '128'", Some("`settings.batch` to be only a number")),
        ("batch = 128", "batch = 100.5", Some("only a whole number")),
        ("batch = 128", "", Some("change of `settings.batch`")),
        ("steps = 20", "steps = 1", Some("change of `settings.steps`")),
        ("1e-8", "1e-7", Some("change of `settings.adam.epsilon`")),
        ("= 600", "= 149.9", Some("least training time of 150 s")),
        ("= 600", "= 0", Some("least training time")),
    ] {
        let file: StudyFile = toml::from_str(&study.replace(signed, wanted)).unwrap();
        match (file.operator_settings().unwrap().check(&charter), complaint) {
            (Ok(()), None) => {}
            (Err(error), Some(complaint)) if error.to_string().contains(complaint) => {}
            (outcome, _) => panic!("{wanted}: {outcome:?}"),
        }
    }
}

/// JSON parsers disagree on which of two equal keys counts.
#[test]
fn a_setting_cannot_hide_behind_a_repeated_key() {
    let Definition { charter, settings, .. } = define(&format!("{SMALLEST}{HYPERPARAMETERS}"), 0.0).unwrap();
    let trainer_settings = settings.trainer_settings.replacen('{', r#"{"batch":1,"#, 1);
    let error = Settings { trainer_settings, ..settings }.check(&charter).unwrap_err();
    assert!(error.to_string().contains("not written as the charter's are"));
}

/// Charters travel as JSON, in files and in the audit log, and their signatures must still verify.
#[test]
fn a_charter_keeps_its_digest_through_json() {
    let charter = define(&format!("{SMALLEST}{HYPERPARAMETERS}"), 0.0).unwrap().charter;
    let read: Charter = serde_json::from_str(&serde_json::to_string(&charter).unwrap()).unwrap();
    assert_eq!(read.digest(), charter.digest());
}

#[test]
fn counts_are_exact_by_default_only_in_a_study_of_one_round() {
    let is_exact = |text: &str| define(text, 0.0).unwrap().charter.metrics.exact;
    let one_round = SMALLEST.replace("rounds = 100", "rounds = 1");
    assert!(is_exact(&one_round) && is_exact(&format!("exact_metrics = true\n{SMALLEST}")));
    assert!(!is_exact(SMALLEST) && !is_exact(&format!("max_rounds = 2\n{one_round}")));
}

#[test]
fn metrics_that_cannot_be_pooled_are_refused_with_advice() {
    let privacy = "[privacy]\nunit = 'hospital'\nepsilon = 8.0\ndelta = 1e-6\nclip = 1.0";
    for (tail, advice) in [
        ("[metrics]\nx = 'median'", "must be \"sum\""),
        ("[metrics]\nloss = 'mean'", "rename the metric"),
        ("[metrics]\n'a b' = 'mean'", "cannot name a metric"),
        ("[metrics]\nx = { kind = 'histogram', shape = [4000000000, 4000000000, 9] }", "needs a shape"),
        ("[metrics]\nx = { kind = 'feature', range = [1, 0], bins = 3 }", "two finite numbers that rise"),
        ("[metrics]\nx = 'feature'", "set rounds = 1"),
        (&format!("[metrics]\nx = 'mean'\n{privacy}"), "remove [metrics]"),
        ("train = false", "remove max_abs_update"),
    ] {
        let error = define(&format!("{SMALLEST}\n{tail}"), 0.0).unwrap_err().to_string();
        assert!(error.contains(advice), "{tail}: {error}");
    }
}

const REFERENCE: &str = include_str!("../../../../docs/study-file.md");

/// Every key that the table `prefix` accepts, and those of the tables inside it. The parser lists them when it is given
/// an unknown key, so a new key or table needs no change here.
fn accepted_keys(prefix: &str) -> BTreeSet<String> {
    let error = toml::from_str::<StudyFile>(&format!("{prefix}no_such_key = 0")).unwrap_err();
    let Some(expected) = error.message().strip_prefix("unknown field `no_such_key`") else {
        return BTreeSet::new();
    };
    let keys = expected.split('`').skip(1).step_by(2).map(|key| format!("{prefix}{key}"));
    keys.flat_map(|key| accepted_keys(&format!("{key}.")).into_iter().chain([key])).collect()
}

#[test]
fn the_reference_has_a_row_for_each_key_and_for_no_other() {
    let rows = REFERENCE.lines().filter_map(|line| line.strip_prefix("| `")?.split('`').next());
    let (listed, accepted) = (BTreeSet::from_iter(rows.map(String::from)), accepted_keys(""));
    let missing = Vec::from_iter(accepted.difference(&listed));
    assert!(missing.is_empty(), "add a row to docs/study-file.md for each of {missing:?}");
    let stale = Vec::from_iter(listed.difference(&accepted));
    assert!(stale.is_empty(), "remove the rows for {stale:?} from docs/study-file.md");
}

#[test]
fn the_example_in_the_reference_is_a_valid_study() {
    let example = REFERENCE.split("```").find_map(|block| block.strip_prefix("toml\n")).unwrap();
    define(example, 0.0).unwrap();
}

/// The one weight stands for the difference between two copies of a tied weight, which every update undoes.
#[test]
fn trainers_are_told_just_when_the_optimizer_can_drive_tied_weights_apart() {
    let hyperparameters =
        |more: &str| define(&format!("{SMALLEST}{more}"), 0.0).unwrap().charter.hyperparameters;
    for (name, limit) in [("FedAvg", 2.0), ("FedAvgM", 3.8), ("FedAdam", 0.038)] {
        for (rate, grows) in [(0.9 * limit, false), (1.1 * limit, true)] {
            let signed = hyperparameters(&format!("[optimizer]\nname = '{name}'\nlearning_rate = {rate}\n"));
            let (mut difference, mut state) = (1e-9f32, None);
            // FedAdam's second moment takes hundreds of steps to decay.
            for _ in 0..2000 {
                if difference.abs() > 1e-6 {
                    break;
                }
                let tensor = (Tensor::new("w", [1], DType::F32), difference.to_le_bytes());
                let model = Model::from_tensors([tensor]).unwrap();
                let next = signed.optimizer.step(&model, state.as_deref(), &[-difference]).unwrap();
                (difference, state) = (f32::from_le_bytes(*next.model.last_chunk().unwrap()), next.state);
            }
            assert_eq!((signed.may_magnify_differences(), difference.abs() > 1e-6), (grows, grows), "{name}");
        }
    }
    assert!(hyperparameters("[amendable]\noptimizer.learning_rate = [0.5, 3.0]\n").may_magnify_differences());
}

#[test]
fn a_series_of_single_rounds_blurs_its_counts_unless_it_asks_for_exact_ones() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("study.toml");
    let series =
        "name = 'folds'\nmodel = 'first-{run}.safetensors'\nruns = 5\nrounds = 1\ninvite = 8\nquorum = 8
        expected_training_s = 60\nmax_abs_update = 1.0\nmax_samples = 100\n";
    for (more, is_exact) in [("", false), ("exact_metrics = true", true)] {
        std::fs::write(&path, [series, more].concat()).unwrap();
        let run = StudyFile::load(&path).unwrap().of_run(1).unwrap();
        assert_eq!(run.metric_terms().unwrap().exact, is_exact);
    }
}

#[test]
fn a_key_of_the_study_below_settings_is_refused_unless_the_study_is_signed_already() {
    for line in [
        "readers = ['stroke-team']",
        "readers = 'stroke-team'",
        "sites = ['a', 'b']",
        "privacy = { unit = 'patient', epsilon = 3, delta = 1e-6, clip = 1.0 }",
        "privacy = { unit = 'patients', epsilon = 3, delta = 1e-6, clip = 1.0 }",
        "privacy = { epsilon = 3 }",
        "readers = ['Stroke Team']",
        "sites = 'a, b'",
        "local = '*bn*'",
        "quorum = '10'",
        "least_cell = 11.0",
        "disclosure = { least_cells = 11 }",
        "quorum = 10",
        "colluders = 3",
        "frozen = ['base.*']",
        "local = ['*bn*']",
        "clip_norm = 1.0",
        "max_abs_update = 0.1",
        "exact_metrics = false",
        "least_cell = 11",
        "disclosure = { least_cell = 11 }",
        "[[settings.layers]]\nreaders = ['stroke-team']",
        "[settings.data]\nreaders = ['stroke-team']",
    ] {
        let text = format!("{SMALLEST}[settings]\nsteps = 5\n{line}");
        assert!(matches!(define(&text, 0.0), Err(StudyFileError::MisplacedKey(_))), "{line}");
        let (_folder, file) = load(&text, 0.0);
        assert!(file.unwrap().define_as_signed(Time(0)).is_ok(), "{line}");
    }
}

#[test]
fn a_safeguard_below_settings_is_refused_with_any_one_slip_in_its_name() {
    for (key, value) in [
        ("privacy", "{ epsilon = 3 }"),
        ("readers", "['stroke-team']"),
        ("sites", "['a', 'b']"),
        ("local", "['*bn*']"),
        ("least_cell", "11"),
        ("colluders", "3"),
    ] {
        let mut slips = vec![key.to_uppercase().replace('_', "-")];
        for place in 0..key.len() {
            let (before, letter, after) = (&key[..place], &key[place..=place], &key[place + 1..]);
            slips.extend(["", "q", &letter.repeat(2)].map(|typed| format!("{before}{typed}{after}")));
            slips.extend(
                after.split_at_checked(1).map(|(next, rest)| format!("{before}{next}{letter}{rest}")),
            );
        }
        for typed in slips.into_iter().filter(|typed| typed != key) {
            let refused = define(&format!("{SMALLEST}[settings]\n{typed} = {value}"), 0.0);
            assert!(
                matches!(refused, Err(StudyFileError::MisspelledKey { meant, .. }) if meant == key),
                "{typed}"
            );
        }
    }
}

#[test]
fn a_trainers_setting_may_be_one_letter_away_from_a_safeguard() {
    let settings = "headers = ['age']\nreader = 'csv'\nsizes = [64, 32]\nsides = ['left']\nsite = 'lung'\n\
                    locale = 'de'\nfocal = ['head']\nprivate = true\nblue = 0.3\nclipnorm = 1.0\n\
                    data = { reader = ['ITKReader'], site = ['colon'], SITE = ['a'], sizes = ['s'] }";
    define(&format!("{SMALLEST}[settings]\n{settings}"), 0.0).unwrap();
}

#[test]
fn a_trainers_setting_may_have_the_name_of_a_key_that_it_cannot_be_meant_as() {
    let settings = "model = 'resnet'\nname = 'x'\noptimizer = 'adam'\nprecision = 16\nsites = 4\nrounds = 100\n\
                    metrics = ['f1']\ntarget = 'death'\ntrain = 'a.csv'\nsgd = { clip_norm = 1.0 }";
    define(&format!("{SMALLEST}[settings]\n{settings}"), 0.0).unwrap();
    define(&format!("{SMALLEST}[settings.optimizer]\nname = 'sgd'\nlearning_rate = 0.1"), 0.0).unwrap();
}
