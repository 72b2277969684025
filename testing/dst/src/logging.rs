//! What the real programs log, and their panics.

use std::cell::RefCell;
use std::fmt::{Debug, Write};

use tracing::field::Field;
use tracing::level_filters::LevelFilter;
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Level, Metadata, Subscriber};
use wardround_site::ACCUSATION;

use crate::env::{self, Party};

/// Adds log lines to the story, and passes on the sites' accusations against the coordinator.
///
/// `tracing-subscriber` would make hash maps. Each draws on the thread's entropy, so telling a story would change it.
struct Listener(LevelFilter);

thread_local! {
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

pub fn start(narrate: bool) {
    let level = if narrate { LevelFilter::INFO } else { LevelFilter::ERROR };
    tracing::subscriber::set_global_default(Listener(level)).expect("a process runs one seed");
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        PANIC.with_borrow_mut(|first| _ = first.get_or_insert_with(|| panic.to_string()));
        print(panic);
    }));
}

/// The first panic on this thread. Tokio would otherwise hide one in a task that nobody waits for.
pub fn take_panic() -> Option<String> {
    PANIC.take()
}

/// An agent names its accusations, at whatever level it logs them. Any other error of an agent counts as one too,
/// since an honest run gives it no cause for any.
fn is_accusation(metadata: &Metadata) -> bool {
    metadata.name() == ACCUSATION || *metadata.level() == Level::ERROR
}

/// A node names the events that mark a rare path which neither the log nor the network shows.
fn is_a_rare_path(metadata: &Metadata) -> bool {
    metadata.name().starts_with("accumulator: ")
}

impl Subscriber for Listener {
    fn enabled(&self, metadata: &Metadata) -> bool {
        let is_wanted = *metadata.level() <= self.0 || is_accusation(metadata) || is_a_rare_path(metadata);
        metadata.is_event() && is_wanted && metadata.target().starts_with("wardround")
    }

    fn event(&self, event: &Event) {
        let mut text = String::new();
        event.record(&mut |field: &Field, value: &dyn Debug| match field.name() {
            "message" => _ = write!(text, "{value:?}"),
            name => _ = write!(text, " {name}={value:?}"),
        });
        env::with(|env| {
            let party = env.running;
            if is_a_rare_path(event.metadata()) {
                env.coverage.reach(event.metadata().name());
            }
            env.tell(|| format!("{party}: {text}"));
            if let Party::Site(site) = party
                && is_accusation(event.metadata())
            {
                env.hear_accusation(site, text);
            }
        });
    }

    fn new_span(&self, _: &Attributes) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}
