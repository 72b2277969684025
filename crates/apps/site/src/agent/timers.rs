//! The agent's timers that depend on how slow the network is. All follow from the [`Timing`] in the site's kit.

use std::time::Duration;

use wardround_protocol::Timing;

/// The comments give each timer's length at the default round trip of 100 ms.
#[derive(Clone, Copy)]
pub struct Timers(pub Timing);

impl Timers {
    /// How long a node is asked to hold a long poll, until an invitation has told how long rounds take (2 s).
    pub fn first_hold(self) -> Duration {
        self.0.round_trips(20)
    }

    /// The shortest time box for which a site tests the speed of its uplink (1 s). A shorter one is all latency.
    pub fn shortest_planned_box(self) -> Duration {
        self.0.round_trips(10)
    }

    /// Time enough for the shortest speed test on a thin link (0.5 s).
    pub fn speed_test(self) -> Duration {
        self.0.round_trips(5)
    }

    /// The longest gap between two pieces of a healthy transfer (0.5 s).
    pub fn transfer_gap(self) -> Duration {
        self.0.round_trips(5)
    }

    /// How long a connection may carry nothing before it is given up, even though its node answers on others (30 s).
    pub fn dead_connection(self) -> Duration {
        self.0.longest_wait_for_receipt() * 3 / 2
    }

    /// The pause before each try at returning to the site's first choice of node (10 s).
    pub fn failback_delay(self) -> Duration {
        self.0.round_trips(100)
    }

    /// The shortest pause between two requests for the list of nodes (0.3 s).
    pub fn between_cluster_configs(self) -> Duration {
        self.0.round_trips(3)
    }

    /// How long an outage lasts before the hospital is warned (10 s). An election is over much sooner.
    pub fn outage_warning(self) -> Duration {
        self.0.round_trips(100)
    }

    /// How long a receipt is waited for once its round has closed (10 s).
    pub fn late_receipt(self) -> Duration {
        self.0.round_trips(100)
    }

    /// How long the last receipt and its proof are waited for when the study ends (2 s). It is short, because the
    /// coordinator may be shutting down too.
    pub fn wind_up(self) -> Duration {
        self.0.round_trips(20)
    }
}
