//! Keeps a trainer away from the agent's keys and, if the hospital wishes, from the network.
//!
//! The agent does not start the trainer itself. It starts a fresh copy of its own program, which calls
//! [`Confinement::enter`] while it still has one thread, and then becomes the trainer. All that the trainer starts
//! inherits the restrictions, and ends when the trainer or the agent does.

mod files;
mod namespace;
mod processes;
mod ssh_config;
mod system_calls;
mod terminal;

use std::io;
use std::path::PathBuf;

use rustix::thread::{CapabilitySet, capabilities, set_capabilities, set_no_new_privs};

/// What one trainer is denied.
#[derive(Clone, Debug, Default)]
pub struct Confinement {
    /// How `hidden` is kept from the trainer. With `None` it is not.
    pub method: Option<Method>,
    /// Folders that the trainer may neither read nor change. Each is an absolute path without symbolic links.
    pub hidden: Vec<PathBuf>,
    /// The folder of signed code, in which the trainer starts. It must be hidden or lie in a hidden folder. The trainer can
    /// read it all the same, and cannot change it.
    pub code: Option<PathBuf>,
    /// A folder or file of records, which the trainer can read and not change. It is an absolute path without symbolic links.
    pub records: Option<PathBuf>,
    pub denies_network: bool,
    /// Keeps the trainer from the Unix sockets of other programs. It has no effect without a `method`.
    pub denies_local_services: bool,
}

/// A way to hide folders from a process without privileges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// The trainer gets a mount namespace, in which empty folders cover the hidden ones. It also gets process ids of its
    /// own, as in a container.
    Namespace,
    /// Landlock alone, for systems that forbid namespaces. It can only list what is allowed, so the trainer also
    /// cannot make new files directly in a folder that lies above a hidden one.
    Landlock,
}

impl Confinement {
    /// Restricts this process for good. It must have one thread. After an error it may be half confined, and must exit.
    ///
    /// With [`Method::Namespace`] the call returns in a child of this process, which waits for that child and ends with it.
    pub fn enter(&self) -> io::Result<()> {
        let is_outermost = |folder: &&PathBuf| {
            !self.hidden.iter().any(|other| other != *folder && folder.starts_with(other))
        };
        let hidden: Vec<_> = self.hidden.iter().filter(is_outermost).map(PathBuf::as_path).collect();
        let records = self.records.as_deref().filter(|path| !hidden.iter().any(|it| path.starts_with(it)));
        match self.method {
            Some(Method::Namespace) => {
                namespace::cover(&hidden, self.code.as_deref(), records)?;
                processes::continue_inside()?;
                files::allow_all(self.denies_local_services)?;
            }
            Some(Method::Landlock) => {
                files::allow_all_but(&hidden, self.code.as_deref(), records, self.denies_local_services)?;
                terminal::leave()?;
                system_calls::stay_in_process_group()?;
                system_calls::leave_other_processes_alone()?;
                system_calls::keep_permissions()?;
                system_calls::deny_leases()?;
                if !files::can_deny_truncation() {
                    system_calls::deny_truncation_by_name()?;
                }
                if !files::can_deny_signals() {
                    system_calls::spare_watchdog()?;
                }
            }
            None => {}
        }
        self.code.iter().try_for_each(std::env::set_current_dir)?;
        if self.method.is_some() {
            give_up_privileges()?;
        }
        if self.denies_network {
            system_calls::deny_network()?;
        }
        if self.denies_own_sockets_too() {
            system_calls::deny_connecting()?;
        }
        Ok(())
    }

    /// Whether this kernel can keep the trainer from local services only by keeping it from every Unix socket.
    pub fn denies_own_sockets_too(&self) -> bool {
        self.denies_local_services && self.method.is_some() && !files::can_deny_only_outside_sockets()
    }
}

/// A trainer that runs as root can still open other users' files, since the records may be among them. It can no longer
/// remove a cover, or look into the agent's memory.
fn give_up_privileges() -> io::Result<()> {
    let kept = CapabilitySet::CHOWN | CapabilitySet::DAC_OVERRIDE | CapabilitySet::FOWNER;
    let mut sets = capabilities(None)?;
    sets.permitted &= kept;
    sets.effective &= kept;
    sets.inheritable &= kept;
    // Without this, root would get everything back when it starts a program.
    set_no_new_privs(true)?;
    Ok(set_capabilities(None, sets)?)
}
