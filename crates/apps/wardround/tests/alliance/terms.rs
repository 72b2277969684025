//! The root signs a study's terms, and an operator's kit cannot leave them.

use crate::cluster::Cluster;

const HYPERPARAMETERS: &str = r#"
[optimizer]
name = "FedAvgM"
learning_rate = 1.0
[settings]
batch = 128
learning_rate = 0.3
"#;

/// With a tiny server learning rate the model stands still, and with a huge batch each site repeats its update. An
/// operator who then revokes one site finds that site's update in the difference between two steps.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_operator_cannot_choose_settings_that_isolate_a_site() {
    let cluster = Cluster::start("1h").await;
    let study = cluster.office.read("study.toml") + HYPERPARAMETERS;
    cluster.office.write("study.toml", &study);
    cluster.start_study().await;
    for (signed, wanted, complaint) in [
        ("learning_rate = 1.0", "learning_rate = 0.000001", "optimizer.learning_rate"),
        ("batch = 128", "batch = 100000", "settings.batch"),
        ("FedAvgM", "FedAvg", "optimizer.name"),
        ("batch = 128", "batch = 128\ncohort_filter = 'hiv_positive'", "settings.cohort_filter"),
        ("expected_training_s = 1", "expected_training_s = 0.001", "least training time"),
        ("expected_training_s = 1", "expected_training_s = 0.5", "expected_training_s"),
        ("rounds = 4", "rounds = 4\nclip_norm = 'none'", "clip_norm"),
        ("max_abs_update = 1.0", "max_abs_update = { default = 1.0, w = 9.0 }", "max_abs_update"),
        ("max_samples = 20000", "max_samples = 1", "max_samples"),
        ("rounds = 4", "rounds = 3000", "max_rounds"),
    ] {
        cluster.office.write("changed.toml", study.replace(signed, wanted));
        cluster.office.fails("study amend changed.toml --kit operator --timeout 180s", complaint).await;
    }
    assert!(cluster.audit("--kind amended").await.is_empty());
}
