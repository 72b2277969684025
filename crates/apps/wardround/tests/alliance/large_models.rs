//! Every command refuses a study that the nodes could never save, and they agree on the limit.

use std::fs::File;

use serde_json::json;

use crate::office::Office;

const LIMIT: u64 = 64 << 30;
const MOST_AVERAGED: u64 = 1 << 32;
const COMMANDS: [&str; 3] = [
    "study sign study.toml --root root --out other",
    "study start study.toml --charter charter --kit olga --timeout 0s",
    "dev --replicas 1 -- false",
];

#[tokio::test]
async fn a_model_above_the_limit_is_refused_before_it_is_read() {
    let office = office_with_a_charter().await;
    for parameters in [LIMIT, 1 << 40] {
        write_sparse_model(&office, parameters - 1);
        for command in COMMANDS {
            office.fails(command, "the nodes can save at most 68719476736").await;
        }
    }
}

#[tokio::test]
async fn too_many_averaged_parameters_are_refused_unless_enough_is_frozen() {
    let office = office_with_a_charter().await;
    write_sparse_model(&office, MOST_AVERAGED);
    let study = office.read("study.toml") + "optimizer.name = 'FedAdam'\n";
    office.write("study.toml", &study);
    for command in COMMANDS {
        office.fails(command, "average at most 4294967296 parameters").await;
    }
    office.write("study.toml", study + "frozen = ['one']");
    office.run(COMMANDS[0]).await;
}

#[tokio::test]
async fn a_plan_has_the_same_limits() {
    let office = Office::new();
    for (options, most, saying) in [
        ("", MOST_AVERAGED, "the study averages"),
        ("--parameter-bytes 2", MOST_AVERAGED, "the study averages"),
        ("--parameter-bytes 2 --optimizer FedAvgM", MOST_AVERAGED, "the study averages"),
        ("--parameter-bytes 8 --optimizer FedAdam", MOST_AVERAGED, "the study averages"),
        ("--optimizer fedyogi", MOST_AVERAGED, "the study averages"),
    ] {
        let plan = |parameters| format!("plan --invite 4 --quorum 3 --parameters {parameters} {options}");
        office.run(&plan(most)).await;
        office.fails(&plan(most + 1), saying).await;
        office.fails(&plan(u64::MAX), "the model has").await;
    }
}

async fn office_with_a_charter() -> Office {
    let office = Office::new();
    office.run("alliance create --root root --node https://127.0.0.1:1").await;
    office.run("alliance issue operator olga --root root --out olga").await;
    office.run("study sign study.toml --root root --out charter").await;
    office
}

/// Writes a model that takes no space on the disk. Its tensors have `many` parameters and one, of a byte each.
fn write_sparse_model(office: &Office, many: u64) {
    let header = json!({
        "many": { "dtype": "U8", "shape": [many], "data_offsets": [0, many] },
        "one": { "dtype": "U8", "shape": [1], "data_offsets": [many, many + 1] },
    });
    let header = header.to_string().into_bytes();
    let start = [&(header.len() as u64).to_le_bytes(), &header[..]].concat();
    office.write("first.safetensors", &start);
    let file = File::options().write(true).open(office.path("first.safetensors")).unwrap();
    file.set_len(start.len() as u64 + many + 1).unwrap();
}
