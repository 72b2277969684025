//! Which of two processes with one id stops.

use super::*;
use crate::peers::incarnations::Starts;

/// A process of node 1 that has passed the gate, among voters that knew `heard`.
fn started_after(heard: &Incarnations) -> Known {
    let (incarnations, tally) = (Incarnations::at_start(1), Tally::new(1, Members::default()));
    let mut known = Known { incarnations, has_announced: false, own: Vec::new(), tally };
    known.learn(1, heard);
    let incarnation = known.incarnations.greatest(1);
    known.incarnations.replace_starts_below(1, incarnation);
    known.announce(1, incarnation);
    known
}

fn first_start() -> Known {
    started_after(&Incarnations([].into()))
}

#[test]
fn a_forgotten_start_with_a_greater_number_stops_nobody_and_hides_nobody() {
    let mut running = first_start();
    let forgotten = Starts { announced: 1 << 50, unannounced: [1 << 51].into(), replaced: [1 << 49].into() };
    running.learn(1, &Incarnations([(1, forgotten)].into()));
    assert!(!running.is_replaced(1));
    running.learn(1, &started_after(&running.incarnations).incarnations);
    assert!(running.is_replaced(1));
}

#[test]
fn a_process_stops_however_many_later_starts_it_has_missed() {
    let mut latest = first_start();
    let (first, own) = (latest.incarnations.clone(), latest.own.clone());
    for _ in 0..200 {
        latest = started_after(&latest.incarnations);
        assert!(!latest.is_replaced(1));
        let mut woken = Known { incarnations: first.clone(), own: own.clone(), ..first_start() };
        woken.learn(1, &latest.incarnations);
        assert!(woken.is_replaced(1));
    }
}
