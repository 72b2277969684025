//! What a trainer is told through its environment.

use wardround_identity::Name;

/// Further variables in a trainer's environment.
pub type Variables = Vec<(&'static str, String)>;

/// Tells a trainer its site's name. A script may need that to load its records, before it asks for a task.
pub fn naming(site: &Name) -> Variables {
    vec![("WARDROUND_SITE", site.to_string())]
}
