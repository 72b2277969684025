//! A membership is renewed, and nothing else changes.

use crate::office::Office;

const VIA: &str = "--via https://localhost:4";

async fn alliance() -> Office {
    let office = Office::new();
    let nodes = "--node https://127.0.0.1:1 --node https://127.0.0.1:2 --node https://127.0.0.1:3";
    office.run(&format!("alliance create --root root {nodes}")).await;
    office
}

fn region(office: &Office) -> Option<String> {
    office.kit("mercy").membership().body.region.map(|region| region.to_string())
}

#[tokio::test]
async fn a_renewal_keeps_the_hospitals_network_settings() {
    let pin = ("pinned = false", "# The firewall allows only these.\npinned = true");
    for (first, (written, typed), second) in [
        (VIA, pin, VIA),
        (VIA, pin, ""),
        ("", pin, VIA),
        (VIA, ("localhost:4", "localhost:5"), VIA),
        (VIA, ("round_trip_ms = 100", "round_trip_ms = 400"), ""),
        // The kit has followed a move that the offline root knows nothing of.
        ("", ("127.0.0.1:3", "127.0.0.1:6"), ""),
    ] {
        let office = alliance().await;
        office.admit("mercy", first).await;
        let (file, before) = (office.read("mercy/cluster.toml"), office.kit("mercy").membership());
        assert!(file.contains(written));
        office.write("mercy/cluster.toml", file.replace(written, typed));
        office.admit("mercy", &format!("{second} --member-for 700days")).await;
        assert_eq!(office.read("mercy/cluster.toml"), file.replace(written, typed));
        assert!(office.kit("mercy").membership().body.not_after > before.body.not_after);
    }
}

#[tokio::test]
async fn a_renewal_names_the_addresses_that_it_did_not_take_and_says_how_to_take_them() {
    let office = alliance().await;
    office.admit("mercy", VIA).await;
    let accept = "enrol accept mercy.admission --kit mercy";
    assert!(!office.run(accept).await.contains("cluster.toml"));
    office.admit("mercy", "--via https://localhost:5").await;
    let said = office.run(accept).await;
    assert!(said.contains("https://localhost:5") && said.contains("delete mercy/cluster.toml"), "{said}");
    std::fs::remove_file(office.path("mercy/cluster.toml")).unwrap();
    office.run(accept).await;
    assert_eq!(office.kit("mercy").nodes[0].url, "https://localhost:5");
}

#[tokio::test]
async fn a_kit_that_follows_the_cluster_takes_a_balancers_address() {
    let office = alliance().await;
    office.admit("mercy", "").await;
    office.admit("mercy", VIA).await;
    assert_eq!(
        Vec::from_iter(office.kit("mercy").nodes.iter().map(|node| &node.url)),
        ["https://localhost:4"]
    );
}

#[tokio::test]
async fn a_renewal_keeps_the_region_unless_it_names_another() {
    let office = alliance().await;
    office.admit("mercy", "--region north").await;
    // The first request is used again, so only the root knows the region.
    office.run("alliance admit mercy.request --root root --out again").await;
    office.run("enrol accept again --kit mercy").await;
    assert_eq!(region(&office).as_deref(), Some("north"));
    // The root's folder has no record, so only the new request knows it.
    std::fs::remove_file(office.path("root/admitted-mercy.json")).unwrap();
    office.admit("mercy", "").await;
    assert_eq!(region(&office).as_deref(), Some("north"));
    office.admit("mercy", "--region south").await;
    assert_eq!(region(&office).as_deref(), Some("south"));
}

#[tokio::test]
async fn a_hospital_cannot_choose_its_own_region() {
    let office = alliance().await;
    office.admit("mercy", "--region north").await;
    std::fs::remove_file(office.path("root/admitted-mercy.json")).unwrap();
    office.run("enrol request --kit mercy --name mercy --out request").await;
    office.write("request", office.read("request").replace("north", "south"));
    let said = office.run("alliance admit request --root root --out again").await;
    assert!(said.contains("in no region"), "{said}");
}
