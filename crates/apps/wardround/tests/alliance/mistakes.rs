//! Mistakes that are caught before anything is sent, with the fix named.

use crate::office::Office;

async fn alliance() -> Office {
    let office = Office::new();
    office.run("alliance create --root root --node https://127.0.0.1:1").await;
    office.run("alliance issue operator olga --root root --out olga").await;
    office
}

#[tokio::test]
async fn wrong_files_folders_and_addresses_are_explained() {
    let office = alliance().await;
    for (line, saying) in [
        ("alliance create --root root --node https://a:1", "choose a new folder"),
        ("alliance create --root new --node a:1", "https://HOST:PORT"),
        ("alliance create --root new --node https://a:1 --round-trip 5s", "choose from 100 to 1000 ms"),
        ("alliance issue reader rey --root root --out olga", "choose a new folder"),
        ("alliance issue node 7 --root root --out node", "choose one of [1]"),
        ("alliance admit study.toml --root root --out admission", "`wardround enrol request`"),
        ("enrol request --kit kit --name ../up --out request", "letters, digits"),
        ("status --kit nowhere", "check the path"),
        ("status --kit olga --replica 9", "choose one of [1]"),
        ("status --kit olga --timeout 0s", "check that a majority"),
        ("node --kit olga --data data", "`wardround alliance issue node`"),
        ("dev --dir dev --study study.toml --sites 3", "raise --sites"),
        ("dev --dir . --study study.toml", "earlier cluster"),
    ] {
        office.fails(line, saying).await;
    }
}

#[tokio::test]
async fn a_swapped_request_or_admission_is_noticed() {
    let office = alliance().await;
    office.admit("mercy", "").await;
    office.admit("other", "").await;
    let kit = office.kit("mercy");
    let (key, root) = (kit.key.public(), kit.root);
    office.run(&format!("alliance admit mercy.request --expect-key {key} --root root --out out")).await;
    office
        .fails(
            &format!("alliance admit other.request --expect-key {key} --root root --out out"),
            "another key",
        )
        .await;
    office.run(&format!("enrol accept mercy.admission --kit mercy --expect-root {root}")).await;
    office
        .fails(&format!("enrol accept mercy.admission --kit mercy --expect-root {key}"), "another root")
        .await;
    office.fails("enrol accept other.admission --kit mercy", "another key or member").await;
}

#[tokio::test]
async fn a_study_that_strays_from_its_charter_is_not_sent() {
    let office = alliance().await;
    office.write("study.toml", office.read("study.toml").replace("invite = 4", "invite = 6"));
    office.run("study sign study.toml --root root --out charter").await;
    for (signed, changed, saying) in [
        ("quorum = 4", "quorum = 3", "below the signed least quorum"),
        ("max_abs_update = 1.0", "max_abs_update = 2.0", "sign it again"),
        ("max_abs_update = 1.0", "max_abs_update = 1.0\nclip_norm = 'none'", "sign it again"),
        ("quorum = 4", "quorum = 5", "coordinator is unavailable"),
    ] {
        office.write("changed.toml", office.read("study.toml").replace(signed, changed));
        office.fails("study start changed.toml --charter charter --kit olga --timeout 0s", saying).await;
    }
}

#[tokio::test]
async fn signing_and_planning_warn_if_one_site_could_carry_most_of_a_round() {
    let office = alliance().await;
    let study = office.read("study.toml");
    for (max_samples, options, warning) in [
        (1_000_000, "", Some("up to 98.5%")),
        (10_000, "", None),
        (1_000_000, "--typical-samples 400000", None),
        (301, "--typical-samples 100", Some("up to 50.1%")),
        (300, "--typical-samples 100", None),
    ] {
        office.write("capped.toml", study.replace("= 20000", &format!("= {max_samples}")));
        for command in [
            "study sign capped.toml --root root --out charter".into(),
            format!("plan --invite 4 --quorum 4 --max-samples {max_samples}"),
        ] {
            let output = office.command(&format!("{command} {options}")).output().await.unwrap();
            let said = String::from_utf8(output.stderr).unwrap();
            assert!(output.status.success(), "{command}: {said}");
            assert_eq!(said.contains("could carry most of a round"), warning.is_some(), "{command}: {said}");
            assert!(said.contains(warning.unwrap_or_default()), "{command}: {said}");
        }
    }
}

#[tokio::test]
async fn signing_warns_of_median_clipping_that_has_no_ceiling() {
    let office = alliance().await;
    for (terms, is_warned) in [("", true), ("clip_norm_range = [0, 4]", false)] {
        office.write("median.toml", format!("clip_norm = 'median'\n{terms}\n{}", office.read("study.toml")));
        let output =
            office.command("study sign median.toml --root root --out charter").output().await.unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success() && said.contains("has no ceiling") == is_warned, "{said}");
    }
}
