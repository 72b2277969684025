//! The state of the modelled cluster. It is plain data, because the checker copies and hashes it millions of times.

pub const MAX_VOTERS: usize = 5;
pub const MAX_TERM: usize = 7;

/// A voter's place in [`Cluster::voters`]. It is also its node id.
pub type Id = u8;
pub type Term = u8;
/// The starts of one voter that are known, with one bit for each incarnation. The lowest is the announced one.
/// The bits from [`REPLACED`] up are for the incarnations that have been replaced.
pub type KnownStarts = u32;
pub type KnownIncarnations = [KnownStarts; MAX_VOTERS];

/// The incarnation in which every voter begins.
pub const FIRST_INCARNATION: u8 = 4;
pub const REPLACED: u32 = 16;
/// What is known of a voter before any of its starts is heard of.
pub const NO_START: KnownStarts = 1;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cluster {
    pub size: u8,
    /// Whether voters have witnesses and say farewell. A start then keeps the incarnations on its disk, and takes a
    /// second round of probes to replace the earlier ones. Other searches leave that out, to reach further.
    pub has_claims: bool,
    /// Whether a leader notes each commit in its kit. A follower may not have applied it yet, so it notes nothing.
    pub has_milestones: bool,
    pub voters: [Voter; MAX_VOTERS],
    /// The message that the network is holding back, if any.
    pub delayed: Option<Message>,
    pub history: History,
}

/// What has happened so far. The properties and the bounds read it, and no voter does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct History {
    /// The log of each term's leader, or an empty log if nobody has won that term.
    pub leader_logs: [Log; MAX_TERM + 1],
    /// The terms whose leader has committed its log, with one bit for each.
    pub has_committed: u8,
    pub a_term_was_won_twice: bool,
    /// The run is over, and it remains to see whether the voters that are not gone can elect a leader.
    pub ended: bool,
    pub elections: u8,
    pub delays: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Voter {
    pub own: Own,
    pub incarnations: KnownIncarnations,
    pub peers: [Peer; MAX_VOTERS],
}

/// The part of a voter's state that names no other voter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Own {
    pub disk: Disk,
    pub role: Role,
    pub given_up: bool,
    pub recovery: Recovery,
    /// The highest term and the best log that the current round of probes has found.
    pub best_heard: Disk,
    /// The milestone in its kit, which no restart takes back, and the one with which this process started.
    pub milestone: Log,
    pub milestone_at_start: Log,
    /// The furthest milestone that the current round of probes has found.
    pub milestone_heard: Log,
    pub restarts: u8,
    /// Whether the voter lost data and has not caught up. The gate assumes that this is only ever true of a minority.
    pub has_lost_data: bool,
    pub is_gone: bool,
    /// The incarnation whose claim this process has taken over, while it is at the gate.
    pub claim: Option<u8>,
    /// The disk and the incarnation in the witness that a process of this voter left behind, and in its farewell.
    pub left: Option<(Disk, u8)>,
    /// Whether that witness is still there. A process that finds it writes its own over it.
    pub has_witness: bool,
    /// Whether this process passed the gate with a valid claim.
    pub has_valid_claim: bool,
}

/// What a voter remembers about one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Peer {
    pub answer: Answered,
    /// What the gate's tally has from this peer.
    pub tallied: Tallied,
    /// Whether Raft has counted this peer's vote or, once it leads, its acknowledgement. Raft never forgets one.
    pub counted: bool,
    pub farewell: Farewell,
}

/// What a peer has to do with a voter's farewell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Farewell {
    /// The witness that was left behind names this peer.
    pub in_witness: bool,
    /// The claim that the voter has taken over names this peer.
    pub in_claim: bool,
    /// This peer holds the farewell.
    pub is_held: bool,
    /// This peer showed it in the current round of probes.
    pub is_shown: bool,
}

/// A voter spends its vote as it enters a term, so the term alone says in which elections it can still vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Disk {
    pub term: Term,
    pub log: Log,
}

/// A log, as the set of its entries' terms, with one bit for each. Each leader writes exactly one entry, so comparing
/// two of these numbers gives the order in which Raft ranks logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log(pub u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub enum Role {
    #[default]
    Follower,
    Candidate,
    /// A leader that is waiting for a majority to acknowledge its entry.
    Leader,
    /// A leader that has committed its entry, and still sends it to the others.
    CommittedLeader,
}

/// The gate's `Progress`, with a [`Log`] as the floor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub enum Recovery {
    #[default]
    Probing,
    Behind(Log),
    CaughtUp,
}

/// How a peer has answered in the current round of probes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub enum Answered {
    #[default]
    NotYet,
    Empty,
    Recovering,
    /// It is at the gate, and has a witness.
    Witnessed,
    CaughtUp,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub enum Tallied {
    #[default]
    Nothing,
    Vote,
    Acknowledgement,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Message {
    pub from: Id,
    /// Who a reply is for. A request has no addressee, and may reach any voter.
    pub reply_to: Option<Id>,
    pub subject: Subject,
    /// Whether a request's sender has restarted since, so that nobody waits for the reply.
    pub is_orphaned: bool,
    pub incarnations: KnownIncarnations,
}

/// What a request asks for, with the sender's term and log. A reply carries the subject that it agrees to.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Subject {
    Probe,
    Vote(Disk),
    Append(Disk),
}

impl Cluster {
    /// A cluster whose voters all run and hold the founding entry, before any election.
    pub fn founded(size: u8) -> Self {
        let mut cluster = Self { size, ..Self::default() };
        cluster.history.leader_logs[0] = Log::FOUNDED;
        for voter in &mut cluster.voters[..size.into()] {
            voter.own.disk.log = Log::FOUNDED;
            voter.own.recovery = Recovery::CaughtUp;
            voter.incarnations.fill(NO_START);
            voter.incarnations[..size.into()].fill(1 << FIRST_INCARNATION);
        }
        cluster
    }

    pub fn ids(&self) -> std::ops::Range<Id> {
        0..self.size
    }

    pub fn minority(&self) -> usize {
        usize::from(self.size - 1) / 2
    }

    /// How many peers make a majority together with a voter itself.
    pub fn peers_needed(&self) -> usize {
        usize::from(self.size) / 2
    }

    /// How many voters may have lost data at once. That is a minority, but the gate allows four voters two, as it does five.
    pub fn losses_allowed(&self) -> usize {
        usize::from(self.size) / 2
    }

    pub fn voter(&self, id: Id) -> &Voter {
        &self.voters[usize::from(id)]
    }

    pub fn voter_mut(&mut self, id: Id) -> &mut Voter {
        &mut self.voters[usize::from(id)]
    }

    pub fn restarts(&self) -> u8 {
        self.each().map(|own| own.restarts).sum()
    }

    pub fn each(&self) -> impl Iterator<Item = &Own> {
        self.voters[..self.size.into()].iter().map(|voter| &voter.own)
    }
}

impl Voter {
    pub fn forget_answers(&mut self) {
        (self.own.best_heard, self.own.milestone_heard) = Default::default();
        self.peers
            .iter_mut()
            .for_each(|peer| (peer.answer, peer.farewell.is_shown) = (Answered::NotYet, false));
    }

    /// Takes a role in which nothing has been counted yet.
    pub fn begin(&mut self, role: Role) {
        (self.own.role, self.own.given_up) = (role, false);
        self.peers.iter_mut().for_each(|peer| {
            *peer = Peer { answer: peer.answer, farewell: peer.farewell, ..Peer::default() }
        });
    }
}

impl Log {
    pub const EMPTY: Self = Self(0);
    pub const FOUNDED: Self = Self(1);

    pub fn with_entry_of(self, term: Term) -> Self {
        Self(self.0 | 1 << term)
    }

    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    pub fn last_term(self) -> Option<Term> {
        self.0.checked_ilog2().map(|term| term as Term)
    }
}
