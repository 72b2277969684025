//! `wardround budget`: a hospital sets its limit on the privacy that studies may spend, and sees what they have spent.

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::Serialize;
use wardround_identity::{Approvals, Kit, Name};
use wardround_program::output::Output;
use wardround_protocol::privacy::{Privacy, Unit};
use wardround_protocol::{Charter, Mandate};
use wardround_site::budget::{Account, Budget, BudgetError, Limit};

#[derive(clap::Args)]
#[command(
    after_help = "Without --epsilon it only shows the budgets. They cover studies with [privacy], and no others."
)]
pub struct Args {
    /// The folder with this site's credentials
    #[arg(long, env = "WARDROUND_KIT", value_name = "DIR")]
    kit: PathBuf,
    /// Set the most that all studies together may spend. What was spent stays spent
    #[arg(long)]
    epsilon: Option<f64>,
    /// The limit's delta [default: as it is, or 1e-6]
    #[arg(long, requires = "epsilon")]
    delta: Option<f64>,
    /// What the limit protects: each `patient`, or the whole `hospital` [default: as it is, or patient]
    #[arg(long, requires = "epsilon")]
    unit: Option<Unit>,
    /// The records that the limit is for. Use a second name only for records that share no patient with the first
    #[arg(long, requires = "epsilon", default_value = Budget::USUAL_DATA_SET, value_name = "NAME")]
    data_set: Name,
}

/// The options of `wardround approve` for a study with differential privacy.
#[derive(clap::Args)]
pub struct ChargeArgs {
    /// For a study with differential privacy: the budget to charge it to [default: records]
    #[arg(long, value_name = "NAME")]
    data_set: Option<Name>,
    /// After a budget's record was lost: how many uploads this hospital has already made in the study. For a series, give
    /// a number for each run, as in 12,3,0
    #[arg(long, value_name = "N", value_delimiter = ',')]
    uploads_made: Vec<u64>,
}

/// One data set's budget, as it is shown.
#[derive(Serialize)]
pub struct Report {
    #[serde(flatten)]
    account: Account,
    epsilon_spent: f64,
}

const USUAL_DELTA: f64 = 1e-6;

pub fn run(Args { kit, epsilon, delta, unit, data_set }: Args, output: Output) -> Result<()> {
    Kit::load(&kit)?;
    if let Some(epsilon) = epsilon {
        let budget = Budget::of(&kit, data_set);
        let before = budget.account()?.map(|account| account.limit);
        let unit = unit.or(before.map(|limit| limit.unit)).unwrap_or(Unit::Patient);
        let delta = delta.or(before.map(|limit| limit.delta)).unwrap_or(USUAL_DELTA);
        ensure!(
            (0.0..=1e6).contains(&epsilon),
            "--epsilon must be from 0 to a million; usual values are 1 to 10"
        );
        ensure!((1e-10..=0.01).contains(&delta), "--delta must be from 1e-10 to 0.01");
        budget.set_limit(Limit { unit, epsilon, delta })?;
    }
    let reports = reports(&Budget::all(&kit)?)?;
    let mut text = Vec::from_iter(reports.iter().map(Report::to_string)).join("\n\n");
    if reports.is_empty() {
        text = "This hospital has set no privacy budget. Set one with --epsilon. Otherwise the first study with \
                differential privacy that it approves sets the limit to that study's epsilon."
            .into();
    }
    output.print(reports, text)
}

pub fn reports(budgets: &[Budget]) -> Result<Vec<Report>> {
    let mut reports = Vec::new();
    for budget in budgets {
        reports.extend(
            budget.account()?.map(|account| Report { epsilon_spent: account.epsilon_spent(), account }),
        );
    }
    Ok(reports)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&describe(&self.account))
    }
}

impl ChargeArgs {
    /// Has a study or the runs of a series, which are about to be approved, charged to one of the kit's budgets. Returns
    /// what to tell the hospital.
    pub fn charge(&self, kit: &Path, runs: &[&Charter]) -> Result<String> {
        let Some(terms) = runs[0].privacy else {
            let has_budget = !Budget::all(kit)?.is_empty();
            let warning = "\nThis study adds no noise, so this hospital's privacy budget does not limit what it reveals.";
            return Ok(if has_budget { warning.into() } else { String::new() });
        };
        let had_budget = !reports(&Budget::all(kit)?)?.is_empty();
        ensure!(
            [0, runs.len()].contains(&self.uploads_made.len()),
            "--uploads-made needs {} number(s) for this charter: one for each run, with commas between them, and 0 for a \
             run that has not begun",
            runs.len()
        );
        let charge =
            |index: usize| self.charge_run(kit, runs[index], terms, self.uploads_made.get(index).copied());
        let account = (1..runs.len()).try_fold(charge(0)?, |_, index| charge(index))?;
        let made = |run: &&Charter| account.study(run.digest()).map_or(0, |study| study.uploads);
        let wanted: u64 = runs.iter().map(|run| u64::from(terms.uploads).saturating_sub(made(run))).sum();
        let mut text = format!("\n\n{}", describe(&account));
        if !had_budget {
            text += "\nThe kit had no budget for these records, so this study's epsilon is now the limit for all studies on them. \
                     It counts nothing that was spent under an earlier kit. `wardround budget --epsilon` changes it.";
        }
        let (affordable, is_series) = (account.uploads_affordable(&terms), runs[0].series.is_some());
        if affordable < wanted {
            let whose = if is_series { "series'" } else { "study's" };
            text += &format!(
                "\nThe limit leaves room for only {affordable} of this {whose} {wanted} uploads, and the agent will then \
                 stop. `wardround budget --epsilon` raises it."
            );
        }
        if is_series {
            text += "\nEach run of the series is charged by itself.";
        }
        Ok(text)
    }

    /// The data set to which the studies of a mandate that is about to be approved will be charged, if they add noise. If
    /// that has no limit yet, the mandate's becomes it.
    pub fn for_mandate(&self, kit: &Path, mandate: &Mandate) -> Result<Option<Name>> {
        let Some(total) = mandate.privacy else { return Ok(None) };
        let budget = self.named_budget(kit)?;
        check_is_no_second_budget(kit, &budget)?;
        if budget.account()?.is_none() {
            budget.set_limit(Limit { unit: total.unit, epsilon: total.epsilon, delta: total.delta })?;
        }
        Ok(Some(budget.data_set))
    }

    /// These options for a study whose mandate is charged to this data set.
    pub fn or_data_set(self, data_set: Option<Name>) -> Self {
        Self { data_set: self.data_set.or(data_set), ..self }
    }

    fn named_budget(&self, kit: &Path) -> Result<Budget> {
        Ok(Budget::of(kit, self.data_set.clone().map_or_else(|| Budget::USUAL_DATA_SET.parse(), Ok)?))
    }

    fn charge_run(
        &self,
        kit: &Path,
        charter: &Charter,
        terms: Privacy,
        made: Option<u64>,
    ) -> Result<Account> {
        let (digest, known) = (charter.digest(), Budget::charged_for(kit, charter.digest())?);
        let approval = Approvals::in_kit(kit).get(&charter.name).ok().flatten();
        let was_approved = approval.is_some_and(|approval| approval.charter == digest);
        ensure!(known.is_some() || !was_approved || made.is_some(), BudgetError::Unknown);
        let budget = match (known, &self.data_set) {
            (Some(known), Some(wanted)) if known.data_set != *wanted => {
                return Err(BudgetError::OtherDataSet(known.data_set).into());
            }
            (Some(known), _) => known,
            (None, _) => self.named_budget(kit)?,
        };
        check_is_no_second_budget(kit, &budget)?;
        Ok(budget.add_study(&charter.name, digest, terms, made.unwrap_or(0))?)
    }
}

fn check_is_no_second_budget(kit: &Path, budget: &Budget) -> Result<()> {
    let (is_new, name) = (budget.account()?.is_none(), &budget.data_set);
    // Otherwise a forgotten or mistyped name would give the study a budget of its own, beside the hospital's limit.
    let others = Budget::all(kit)?.into_iter().map(|it| it.data_set).filter(|other| other != name);
    let others = Vec::from_iter(others.map(|other| other.to_string())).join(", ");
    ensure!(
        !is_new || others.is_empty(),
        "this hospital has set no limit for the data set {name}, only for {others}. Name the study's records with \
             --data-set. If they share no patient with those, first run `wardround budget --data-set {name} --epsilon E`"
    );
    Ok(())
}

fn describe(account: &Account) -> String {
    let Limit { unit, epsilon, delta } = account.limit;
    let mut text = format!(
        "The data set {} has spent epsilon {:.3} of its limit of {epsilon}, for the {unit} at delta {delta:e}.",
        account.data_set,
        account.epsilon_spent(),
    );
    for study in &account.studies {
        let (terms, spent) = (&study.terms, study.terms.epsilon_after(study.uploads));
        text += &format!(
            "\n- {}: {} of {} uploads, which by themselves are epsilon {spent:.3} of {} for the {}",
            study.study, study.uploads, terms.uploads, terms.epsilon, terms.unit
        );
        if study.noise_only_uploads > 0 {
            text += &format!(", and {} of noise alone", study.noise_only_uploads);
        }
    }
    text
}
