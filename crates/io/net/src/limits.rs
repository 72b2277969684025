use std::time::Duration;

/// Bounds on what callers can make a server hold. Handshakes, strangers and members each have their own pool of
/// connections, so that no number of strangers displaces a member.
#[derive(Debug, Clone)]
pub struct Limits {
    /// Connections of all members together.
    pub members: usize,
    /// One more closes that member's oldest, which is likely the remnant of a dropped link. A site's agents, one for
    /// each of its studies, share this, and each has up to four connections to a node.
    pub per_member: usize,
    /// A node relays many callers' requests at once.
    pub per_node: usize,
    /// Connections that have not yet said who they are.
    pub handshakes: usize,
    /// Connections that wait for a place among the handshakes. One more closes the one that has waited longest.
    pub waiting: usize,
    /// Connections of callers from outside the alliance, each good for one request.
    pub strangers: usize,
    /// The number of threads for handshakes and strangers. A flood of either can take no more cores than this.
    pub door_threads: usize,
    /// The number of threads for all members but the other nodes.
    pub member_threads: usize,
    pub handshake_timeout: Duration,
    /// How long a handshake is safe from newer ones. Without it, a crowd would evict itself and nobody would finish.
    pub handshake_grace: Duration,
    /// The whole life of a stranger's connection.
    pub stranger_timeout: Duration,
    /// The longest wait for a request's complete headers, or for a caller to take more of a response.
    pub idle_timeout: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            members: 32_768,
            per_member: 256,
            per_node: 4096,
            handshakes: 4096,
            waiting: 4096,
            strangers: 256,
            door_threads: cores.div_ceil(8),
            member_threads: cores,
            handshake_timeout: Duration::from_secs(20),
            handshake_grace: Duration::from_secs(2),
            stranger_timeout: Duration::from_secs(15),
            idle_timeout: Duration::from_secs(75),
        }
    }
}

impl Limits {
    /// Shrinks the pools if need be, so that connections never take the descriptors that the log and the models need.
    pub(crate) fn within_open_files(mut self, open_files: u64) -> Self {
        let budget = usize::try_from(open_files / 4 * 3).unwrap_or(usize::MAX);
        self.handshakes = self.handshakes.min(budget / 8);
        self.waiting = self.waiting.min(budget / 8);
        self.strangers = self.strangers.min(budget / 8);
        self.members = self.members.min(budget - self.handshakes - self.waiting - self.strangers);
        self
    }
}

/// Raises this process's limit as far as the system allows, and returns it. The usual 1,024 is too few for 400 sites.
pub fn raise_open_file_limit() -> u64 {
    rlimit::increase_nofile_limit(1 << 20).unwrap_or(1024)
}
