//! The trainer's Landlock rules.
//!
//! Whatever they allow, a process under Landlock cannot mount or unmount anything. Nor can it trace a process outside,
//! or reach that process's memory and files through `/proc`. From Linux 6.12 it cannot send it a signal either.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use landlock::{
    ABI, Access, AccessFs, BitFlags, CompatLevel, Compatible, Ruleset, RulesetAttr, RulesetCreatedAttr,
    RulesetError, Scope, path_beneath_rules,
};

/// Whether Landlock can stop a process from cutting a file short, as it can from Linux 6.2.
pub fn can_deny_truncation() -> bool {
    strict().handle_access(AccessFs::Truncate).is_ok()
}

/// Whether Landlock can stop a process from sending signals to those outside, as it can from Linux 6.12.
pub fn can_deny_signals() -> bool {
    strict().scope(Scope::Signal).is_ok()
}

/// Whether Landlock can tell the trainer's own Unix sockets from those of other programs, as it can from its version 9.
pub fn can_deny_only_outside_sockets() -> bool {
    strict().handle_access(AccessFs::ResolveUnix).is_ok()
}

/// Adds Landlock's other protections to a namespace's covers, if the kernel has it.
pub fn allow_all(denies_local_services: bool) -> io::Result<()> {
    let Ok(rules) = handling(AccessFs::Refer.into()) else { return Ok(()) };
    restrict(rules, [("/".into(), AccessFs::Refer.into())], denies_local_services).map_err(io::Error::other)
}

/// Allows everything that lies beside a hidden folder, or beside a folder above one. File names stay visible, and
/// the files in `readable` can be read. In `records`, only reading is allowed.
pub fn allow_all_but(
    hidden: &[&Path],
    readable: Option<&Path>,
    records: Option<&Path>,
    denies_local_services: bool,
) -> io::Result<()> {
    let all = AccessFs::from_all(ABI::V3) & !AccessFs::ReadDir;
    let rules =
        handling(all).map_err(|_| io::Error::other("the kernel has no Landlock of version 2 or later"))?;
    let mut on_the_way: BTreeSet<_> = hidden.iter().flat_map(|folder| folder.ancestors()).collect();
    on_the_way.extend(records.iter().flat_map(|path| path.ancestors().skip(1)));
    let parents = on_the_way.iter().filter(|folder| !hidden.contains(folder));
    // A rule for a link would apply to its target, which may be hidden.
    let allowed = parents
        .flat_map(|parent| fs::read_dir(parent).into_iter().flatten().flatten())
        .filter(|entry| entry.file_type().is_ok_and(|kind| !kind.is_symlink()))
        .map(|entry| entry.path())
        .chain(records.map(PathBuf::from))
        .filter(|path| !on_the_way.contains(path.as_path()));
    let reading = AccessFs::ReadFile | AccessFs::Execute;
    let with_access = |path: PathBuf| match records {
        Some(records) if path.starts_with(records) => (path, reading),
        _ => (path, all),
    };
    let readable = readable.map(|path| (path.into(), reading));
    restrict(rules, allowed.map(with_access).chain(readable), denies_local_services).map_err(io::Error::other)
}

/// Fails before version 2 (Linux 5.19), under which no trainer could move a file from one folder to another.
fn handling(access: BitFlags<AccessFs>) -> Result<Ruleset, RulesetError> {
    strict().handle_access(AccessFs::Refer)?.set_compatibility(CompatLevel::BestEffort).handle_access(access)
}

fn strict() -> Ruleset {
    Ruleset::default().set_compatibility(CompatLevel::HardRequirement)
}

fn restrict(
    rules: Ruleset,
    allowed: impl IntoIterator<Item = (PathBuf, BitFlags<AccessFs>)>,
    denies_local_services: bool,
) -> Result<(), RulesetError> {
    let mut rules = rules.scope(Scope::Signal)?;
    if denies_local_services {
        // No path is given this right, which leaves the sockets that the trainer makes itself.
        rules = rules.scope(Scope::AbstractUnixSocket)?.handle_access(AccessFs::ResolveUnix)?;
    }
    let mut rules = rules.create()?;
    for (path, access) in allowed {
        rules = rules.add_rules(path_beneath_rules([path], access))?;
    }
    rules.restrict_self().map(drop)
}
