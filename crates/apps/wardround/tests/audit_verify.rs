//! `audit verify` as a security officer runs it. The rules themselves are tested in `wardround-audit`.

use std::fs;
use std::process::Command;

use wardround_identity::{NodeAddress, Role, Root, Terms, Time};
use wardround_merkle::Frontier;
use wardround_protocol::{AllianceEvent, Checkpoint, Event, Line, Refusal};

/// That many refusals, each followed by a checkpoint.
fn export(root: &Root, refusals: u64) -> String {
    let (mut frontier, mut text) = (Frontier::default(), String::new());
    for seq in 0..2 * refusals {
        let checkpoint = root.cluster.key.sign(Checkpoint { size: seq, root: frontier.root() });
        let event = match seq % 2 {
            0 => Event::Refused { round: 0, site: None, reason: Refusal::UnknownCredential, count: 1 },
            _ => Event::Alliance(AllianceEvent::Checkpoint {
                checkpoint,
                signer: root.cluster.membership.clone(),
            }),
        };
        let line = Line { seq, at: Time(1), study: None, event, authorship: None, salt: None }.to_json();
        frontier.push(line.as_bytes());
        text += &(line + "\n");
    }
    text
}

#[test]
fn the_exit_code_gives_the_verdict_and_the_text_the_reason() {
    let folder = tempfile::tempdir().unwrap();
    let root = Root::generate(vec![NodeAddress { id: 1, url: "https://127.0.0.1:1".into(), voter: true }]);
    let kit = root.kit("officer".parse().unwrap(), Role::Auditor, &Terms::default());
    kit.save(folder.path().join("kit")).unwrap();
    let changed = export(&root, 2).replacen("\"count\":1", "\"count\":0", 1);
    for (file, text) in [("old", export(&root, 1)), ("new", export(&root, 2)), ("changed", changed)] {
        fs::write(folder.path().join(file), text).unwrap();
    }
    let (ours, theirs) = (root.public(), Root::generate(Vec::new()).public());
    for (arguments, passes, says) in [
        ("new --kit kit", true, "cut at a checkpoint"),
        (&format!("new --root {ours} --against old"), true, "bears out the 1 checkpoint"),
        (&format!("new --root {theirs}"), false, "line 2: the checkpoint is not signed"),
        ("changed --kit kit", false, "line 2: the checkpoint does not match"),
        ("old --kit kit --against new", false, "signed for 3 lines"),
        ("missing --kit kit", false, "cannot read missing"),
        ("new", false, "--kit DIR or --root KEY"),
    ] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_wardround"));
        command.current_dir(&folder).env_remove("WARDROUND_KIT").args(["audit", "verify"]);
        let output = command.args(arguments.split(' ')).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.success() == passes && text.contains(says), "{arguments}: {text}");
    }
}
