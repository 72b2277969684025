//! Chooses how to confine a trainer on this system, and starts it that way, by means of the hidden command `wardround confine`.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fmt};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::fs::{Access, access};
use wardround_site::policy::{Demand, Policy, TrainerRules};
use wardround_trainer::{Confinement, Method, Watchdog};

use wardround_site::studies::{Recipe, SignedCode, listed_folders};

/// Names the running program, for a child that it starts, even if an upgrade or the trainer has replaced its file.
const THIS_PROGRAM: &str = "/proc/self/exe";

/// The confinement that a hospital's policy and this system allow.
pub struct Plan {
    pub confinement: Confinement,
    /// The options that tell `wardround confine` what to hide.
    hiding: Vec<OsString>,
    /// Why the better methods cannot be used.
    obstacles: Vec<String>,
    /// The `PATH` that the trainer gets.
    search_path: Option<OsString>,
}

impl Plan {
    /// Hides the kit, this state folder, those of the kit's other agents, and whatever else the policy names.
    pub fn new(rules: &TrainerRules, kit: &Path, state: Option<&Path>, trainer: &[OsString]) -> Result<Self> {
        Self::with_code(rules, kit, state, trainer, None)
    }

    /// Any signed code must have been unpacked.
    pub fn for_recipe(recipe: &Recipe) -> Result<Self> {
        let code = recipe.code.as_ref();
        let plan = Self::with_code(&recipe.rules, &recipe.kit, Some(&recipe.state), &recipe.command, code)?;
        let own_path = recipe.variables.iter().find(|(name, _)| *name == "PATH").map(|(_, path)| path.into());
        Ok(Self { search_path: own_path.or(plan.search_path), ..plan })
    }

    fn with_code(
        rules: &TrainerRules,
        kit: &Path,
        state: Option<&Path>,
        trainer: &[OsString],
        signed: Option<&SignedCode>,
    ) -> Result<Self> {
        let code = signed.map(|signed| signed.folder.as_path());
        let denies_network = rules.network == Some(false);
        let confinement = Confinement {
            code: code.map(PathBuf::from),
            records: signed.and_then(|signed| signed.records.clone()),
            denies_network,
            denies_local_services: denies_network && !rules.local_services,
            ..Confinement::default()
        };
        if let Some(obstacle) = confinement.denies_network.then(|| obstacle_to(&confinement, &[])).flatten() {
            bail!("the hospital's policy denies the trainer the network, and this system cannot: {obstacle}");
        }
        let mut plan =
            Self { confinement, hiding: Vec::new(), obstacles: Vec::new(), search_path: env::var_os("PATH") };
        if rules.confinement == Demand::Off {
            return Ok(plan);
        }
        let named = rules.hide.iter().map(|folder| kit.join(folder));
        let named = named.chain(state.filter(|state| state.exists()).map(PathBuf::from));
        let named: Vec<_> = named.map(|folder| real_path(&folder)).collect::<Result<_>>()?;
        let hidden = folders_to_hide(kit, &named, code)?;
        let mut hiding = vec!["--kit".into(), real_path(kit)?.into()];
        hiding.extend(named.into_iter().flat_map(|folder| ["--hide".into(), folder.into()]));
        let mut methods = [(Method::Namespace, "namespaces"), (Method::Landlock, "Landlock")];
        if trainer.first().is_some_and(|program| Path::new(program).ends_with("ssh")) {
            plan.obstacles.push(
                "in a namespace root's files seem to be nobody's, so ssh refuses its configuration".into(),
            );
            methods.reverse();
        }
        for (method, name) in methods {
            let confinement =
                Confinement { method: Some(method), hidden: hidden.clone(), ..plan.confinement.clone() };
            match obstacle_to(&confinement, &hiding) {
                None => return Ok(Self { confinement, hiding, ..plan }),
                Some(obstacle) => plan.obstacles.push(format!("{name}: {obstacle}")),
            }
        }
        ensure!(
            rules.confinement != Demand::Required,
            "the hospital's policy requires confinement, as it does by default, but this kernel cannot confine the trainer \
             ({}). That needs unprivileged user namespaces, or Linux 5.19 with Landlock. To run a trainer that you would \
             trust with the keys, set `confinement = \"if_possible\"` under [trainer] in the kit's {}",
            plan.obstacles.join("; "),
            Policy::FILE
        );
        Ok(plan)
    }

    /// The command that runs `trainer` under this confinement. It also readies this process for such a child.
    pub fn command(&self, trainer: &[OsString]) -> Result<Vec<OsString>> {
        // A later failure would look like a crash of the trainer, which is tried again for ever.
        if let Some(program) = trainer.first().filter(|program| !self.can_run(program)) {
            let why = match self.confinement.code {
                Some(_) => anyhow!(
                    "the study's code needs the program {program:?}. Install it, or name the `environment` that has it in \
                     the kit's {}",
                    Policy::FILE
                ),
                None => anyhow!(
                    "cannot run `{}`: there is no such program; check the command after `--`",
                    program.display()
                ),
            };
            return Err(why.context(wardround_protocol::StartFailure::MissingPackage));
        }
        // In a namespace the trainer sees no other process.
        if self.confinement.method == Some(Method::Landlock) {
            Watchdog::shield(&[THIS_PROGRAM, "confine", "--watchdog"])?;
        }
        Ok([words_for(&self.confinement, &self.hiding), trainer.to_vec()].concat())
    }

    fn can_run(&self, program: &OsStr) -> bool {
        let here = self.confinement.code.clone().unwrap_or_default();
        let is_program = |path: PathBuf| path.is_file() && access(&path, Access::EXEC_OK).is_ok();
        if program.as_encoded_bytes().contains(&b'/') {
            return is_program(here.join(program));
        }
        let has_it = |folder: PathBuf| is_program(here.join(folder).join(program));
        self.search_path.as_ref().is_none_or(|path| env::split_paths(path).any(has_it))
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let obstacles = self.obstacles.join("; ");
        match self.confinement.method {
            Some(Method::Namespace) => write!(f, "the trainer cannot see the kit or the state folder"),
            Some(Method::Landlock) => write!(
                f,
                "Landlock keeps the trainer out of the kit and the state folder. It also cannot make files directly in \
                 a folder above them, since this system allows nothing better ({obstacles})"
            ),
            None if obstacles.is_empty() => {
                write!(
                    f,
                    "the trainer CAN READ the agent's keys, since {} turns confinement off",
                    Policy::FILE
                )
            }
            None => write!(
                f,
                "the trainer CAN READ the agent's keys, since this kernel cannot confine it ({obstacles})"
            ),
        }?;
        f.write_str(if self.confinement.denies_own_sockets_too() {
            ". It has no network, and on this kernel it cannot connect even to its own Unix sockets. If it needs those, as \
             PyTorch's data workers do, set `local_services = true` under [trainer]"
        } else if self.confinement.denies_network {
            ". It has no network"
        } else {
            ". It may use the network"
        })
    }
}

/// The kit, its state folders as they now lie, and the `named` folders. Each start of a trainer asks again, since the
/// hospital may have renamed or deleted an earlier study's state folder while the agent ran.
pub fn folders_to_hide(kit: &Path, named: &[PathBuf], code: Option<&Path>) -> Result<Vec<PathBuf>> {
    let here = env::current_dir()?;
    // A folder that was once meant for a state may since have become the place where the hospital works.
    let states = listed_folders::all_on_disk(kit)?.into_iter();
    let states = states.filter(|folder| !here.starts_with(folder) || wardround_site::is_state_folder(folder));
    let mut hidden = BTreeSet::new();
    for folder in states.chain(named.iter().cloned()).chain([kit.into()]).chain(code.map(PathBuf::from)) {
        let real = real_path(&folder)?;
        ensure!(
            code.is_some() || !here.starts_with(&real),
            "the trainer would run in {}, which is hidden from it; start in another folder",
            real.display()
        );
        hidden.insert(real);
    }
    Ok(hidden.into_iter().collect())
}

fn real_path(folder: &Path) -> Result<PathBuf> {
    folder.canonicalize().with_context(|| format!("cannot hide {} from the trainer", folder.display()))
}

/// Tries the confinement in a process of its own, since a system may allow the first steps and refuse a later one.
fn obstacle_to(confinement: &Confinement, hiding: &[OsString]) -> Option<String> {
    let words = words_for(confinement, hiding);
    let mut trial = Command::new(&words[0]);
    match trial.args(&words[1..]).env_remove("WARDROUND_LOG_FORMAT").stdin(Stdio::null()).output() {
        Ok(output) if output.status.success() => None,
        Ok(output) if output.stderr.is_empty() => Some(output.status.to_string()),
        Ok(output) => {
            Some(String::from_utf8_lossy(&output.stderr).trim().trim_start_matches("error: ").into())
        }
        Err(error) => Some(error.to_string()),
    }
}

fn words_for(
    Confinement { method, code, records, denies_network, denies_local_services, .. }: &Confinement,
    hiding: &[OsString],
) -> Vec<OsString> {
    let mut words = vec![THIS_PROGRAM.into(), "confine".into()];
    words.extend(method.map(|method| match method {
        Method::Namespace => "--namespace".into(),
        Method::Landlock => "--landlock".into(),
    }));
    words.extend_from_slice(hiding);
    words.extend(code.iter().flat_map(|folder| ["--code".into(), folder.into()]));
    words.extend(records.iter().flat_map(|path| ["--records".into(), path.into()]));
    words.extend(denies_network.then(|| "--no-network".into()));
    words.extend(denies_local_services.then(|| "--no-local-services".into()));
    words.push("--".into());
    words
}
