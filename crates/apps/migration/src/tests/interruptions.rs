//! A migration that is cut off at any write loses nothing, and a second run finishes it.

use wardround_faulty_disk as faulty;

use super::*;

#[derive(Clone, Copy, PartialEq)]
enum Cut {
    /// The process dies, and the power fails only after the second run.
    Kill,
    Power,
}

#[tokio::test]
async fn a_kill_at_any_write_is_made_up_for() {
    cut_at_every_write(FORMAT_6, 2, Cut::Kill).await;
    cut_at_every_write(FORMAT_7, 1, Cut::Kill).await;
    cut_at_every_write(NEVER_RAISED, 3, Cut::Kill).await;
}

#[tokio::test]
async fn a_power_cut_at_any_write_is_made_up_for() {
    cut_at_every_write(FORMAT_6, 1, Cut::Power).await;
    cut_at_every_write(FORMAT_7, 3, Cut::Power).await;
    cut_at_every_write(NEVER_RAISED, 2, Cut::Power).await;
}

#[tokio::test]
async fn a_hold_can_be_cancelled_until_the_folder_has_the_seed() {
    let stored = Stored::unpack(FORMAT_7);
    let before = stored.files(1);
    stored.prepare(1, &[]);
    assert!(stored.files(1) != before);
    crate::cancel(&[stored.folder(1)]).unwrap();
    assert!(stored.files(1) == before);

    let others = || vec![stored.prepare(2, &[]), stored.prepare(3, &[])];
    stored.assert_refused(&[1], others(), &[], "has made no report").await;
    stored.prepare(1, &[]);
    stored.migrate(&[1], others(), &[]).await.unwrap();
    assert!(crate::cancel(&[stored.folder(2), stored.folder(1)]).is_err());
    assert!(stored.folder(2).is_held().unwrap());
}

async fn cut_at_every_write(sample: &str, victim: u64, cut: Cut) {
    let uncut = Stored::unpack(sample);
    let old = ALL.map(|node| uncut.files(node));
    uncut.migrate(&ALL, Vec::new(), &[]).await.unwrap();
    for writes in 0.. {
        let stored = Stored::unpack(sample);
        let run = async |writes| {
            let folder = |node| match node == victim {
                true => Folder::new(
                    stored.kit(node),
                    faulty::open_failing(stored.data(node), writes..usize::MAX)?,
                ),
                false => Ok(stored.folder(node)),
            };
            crate::migrate(&ALL.map(|node| folder(node).unwrap()), Vec::new(), &[].into()).await
        };
        let has_finished = run(writes).await.is_ok();
        if cut == Cut::Power {
            faulty::lose_power(stored.data(victim)).unwrap();
        }

        let is_decided = ALL.iter().any(|&node| !stored.folder(node).has_old_data().unwrap());
        for (node, old) in ALL.into_iter().zip(&old) {
            let (folder, mut files) = (stored.folder(node), stored.files(node));
            let is_held = files.remove("format-9999").is_some();
            if folder.has_old_data().unwrap() {
                assert!(files == *old, "node {node} lost old data at write {writes}");
                assert!(
                    is_held || !is_decided,
                    "the old release could run on node {node} after write {writes}"
                );
            } else {
                assert!(
                    is_held || files == uncut.files(node),
                    "node {node} could start half made at write {writes}"
                );
            }
        }

        if !has_finished {
            run(usize::MAX).await.unwrap();
        }
        faulty::lose_power(stored.data(victim)).unwrap();
        for node in ALL {
            let (mut files, expected) = (stored.files(node), uncut.files(node));
            // The node removes these when it starts, since its audit log has their lines.
            files.retain(|name, lines| {
                !(name.contains("set-aside") && stored.audit(node).contains(str::from_utf8(lines).unwrap()))
            });
            assert_eq!(Vec::from_iter(files.keys()), Vec::from_iter(expected.keys()), "write {writes}");
            assert!(files == expected, "node {node} differs after a cut at write {writes}");
        }
        if has_finished {
            println!("{sample}: {writes} writes");
            return assert!(writes > 40);
        }
    }
}
