//! Bounds how much costly work one member has under way at a node. Its further requests wait for their turn.
//!
//! A member may have hundreds of connections, so a limit on each request does not bound what they take together.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use wardround_audit::AuditStore;
use wardround_identity::{Caller, Membership, PublicKey, Role};
use wardround_protocol::route;

use crate::log::machine::Machine;

/// A body up to this size needs no turn, since hundreds of them fit in memory however they grow when they are decoded.
const SHORT_BODY_BYTES: u64 = 4 << 10;

#[derive(Default)]
pub struct Turns {
    /// Only members that the root has admitted get an entry. They go by their keys, since a stolen kit has the same
    /// name as the one that replaced it.
    of_members: Mutex<BTreeMap<(PublicKey, Work), Arc<Semaphore>>>,
    /// All sites share one thread for reading the audit log, and all staff another.
    audit_thread_of_sites: Arc<tokio::sync::Mutex<()>>,
    audit_thread_of_staff: Arc<tokio::sync::Mutex<()>>,
}

/// One request's right to read the audit log.
pub struct AuditReader {
    _turn: OwnedSemaphorePermit,
    thread: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Work {
    LongBody,
    FirstModel,
    AuditReading,
}

pub fn is_long(body: &Body) -> bool {
    body.size_hint().upper().is_none_or(|bytes| bytes > SHORT_BODY_BYTES)
}

/// Lets a long body be read only in its sender's turn, which lasts until the request is answered.
pub async fn for_long_bodies(State(turns): State<Arc<Turns>>, request: Request, next: Next) -> Response {
    let work = if [route::STUDY, route::CODE].contains(&request.uri().path()) {
        Work::FirstModel
    } else {
        Work::LongBody
    };
    // A stranger's body is never read.
    let member = request
        .extensions()
        .get::<Caller>()
        .and_then(Caller::membership)
        .filter(|_| is_long(request.body()))
        .cloned();
    let _turn = match member {
        Some(member) => Some(turns.take(&member, work).await),
        None => None,
    };
    next.run(request).await
}

impl Turns {
    pub async fn audit_reader(&self, member: &Membership) -> AuditReader {
        let thread =
            if member.role == Role::Site { &self.audit_thread_of_sites } else { &self.audit_thread_of_staff };
        AuditReader { _turn: self.take(member, Work::AuditReading).await, thread: thread.clone() }
    }

    async fn take(&self, member: &Membership, work: Work) -> OwnedSemaphorePermit {
        // A site has an agent for each of its studies, and a request whose link has dropped keeps its turn for a while.
        let at_once = match work {
            Work::LongBody | Work::AuditReading => 8,
            Work::FirstModel => 2,
        };
        let key = (member.key, work);
        let turns =
            self.of_members.lock().entry(key).or_insert_with(|| Semaphore::new(at_once).into()).clone();
        turns.acquire_owned().await.expect("the semaphore is never closed")
    }
}

impl AuditReader {
    pub async fn read<T: Send + 'static>(
        &self,
        machine: &Machine,
        read: impl Fn(&AuditStore) -> io::Result<T> + Clone + Send + 'static,
    ) -> io::Result<T> {
        // The thread stays taken until the work ends, which runs on even if its caller hangs up.
        let thread = Arc::new(self.thread.clone().lock_owned().await);
        let read = move |store: &AuditStore| {
            let _thread = &thread;
            read(store)
        };
        machine.read_audit(read).await
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use wardround_identity::{Digest, SigningKey, Time};

    use super::*;

    fn member(name: &str, role: Role) -> Membership {
        let key = SigningKey::from_seed(*Digest::of(name.as_bytes()).as_bytes()).public();
        Membership { name: name.parse().unwrap(), role, key, region: None, not_after: Time(0) }
    }

    #[test]
    fn a_sites_stolen_kit_takes_no_turn_from_the_kit_that_replaced_it() {
        let (turns, stolen) = (Turns::default(), member("mercy", Role::Site));
        let new = Membership { key: SigningKey::from_seed([1; 32]).public(), ..stolen.clone() };
        let _flood =
            Vec::from_iter((0..250).filter_map(|_| turns.take(&stolen, Work::LongBody).now_or_never()));
        assert!(turns.take(&new, Work::LongBody).now_or_never().is_some());
    }

    #[test]
    fn a_site_has_few_exports_at_once_and_all_sites_share_a_thread_that_is_not_the_staffs() {
        let turns = Turns::default();
        let reader = |name, role| turns.audit_reader(&member(name, role)).now_or_never();
        let mut flood = Vec::from_iter((0..250).filter_map(|_| reader("hostile", Role::Site)));
        assert_eq!(flood.len(), 8);
        let _busy = flood.pop().unwrap().thread.try_lock_owned().unwrap();
        assert!(reader("hostile", Role::Site).is_some());
        assert!(reader("honest", Role::Site).unwrap().thread.try_lock().is_err());
        assert!(reader("auditor", Role::Auditor).unwrap().thread.try_lock().is_ok());
    }
}
