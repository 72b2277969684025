//! Who may see the page's data: whoever can read the terminal in which the dashboard runs.
//!
//! A token that works once is traded for a session, which the page sends as a header. A cookie would go to every
//! other port of this host too, and to this one from other sites' forms.

use std::collections::VecDeque;

use parking_lot::Mutex;
use wardround_identity::Digest;

const MAX_SESSIONS: usize = 32;

type Announce = Box<dyn Fn(&str) + Send + Sync>;

/// Secrets are kept as hashes, so the time that a comparison takes tells nothing of them.
pub struct SignIn {
    token: Mutex<Digest>,
    sessions: Mutex<VecDeque<Digest>>,
    announce: Announce,
}

impl SignIn {
    pub fn new(announce: Announce) -> Self {
        Self { token: Mutex::new(issue(&announce)), sessions: Mutex::default(), announce }
    }

    /// A new session, if this is the present token.
    pub fn redeem(&self, token: &str) -> Option<String> {
        let mut present = self.token.lock();
        if *present != Digest::of(token.as_bytes()) {
            return None;
        }
        *present = issue(&self.announce);
        let (session, mut sessions) = (secret(), self.sessions.lock());
        sessions.push_front(Digest::of(session.as_bytes()));
        sessions.truncate(MAX_SESSIONS);
        Some(session)
    }

    pub fn admits(&self, session: &str) -> bool {
        self.sessions.lock().contains(&Digest::of(session.as_bytes()))
    }

    pub fn end(&self, session: &str) {
        self.sessions.lock().retain(|known| *known != Digest::of(session.as_bytes()));
    }
}

fn issue(announce: &Announce) -> Digest {
    let token = secret();
    announce(&token);
    Digest::of(token.as_bytes())
}

fn secret() -> String {
    hex::encode(rand::random::<[u8; 16]>())
}
