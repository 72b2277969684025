//! Whether the hospital's privacy budgets can be read, and leave room for the studies that are charged to them.

use std::path::Path;

use wardround_site::budget::{Account, Budget, BudgetError};

use super::Finding;

pub fn check(kit: &Path) -> Vec<Finding> {
    let accounts: Result<Vec<_>, BudgetError> =
        Budget::all(kit).and_then(|budgets| budgets.iter().map(Budget::account).collect());
    match accounts {
        Ok(accounts) => accounts.iter().flatten().map(judge).collect(),
        Err(error) => vec![Finding::problem("budget_unreadable", error, "The agent will stop until then.")],
    }
}

fn judge(account: &Account) -> Finding {
    match account.studies.iter().find_map(|study| account.allowance(study.charter, &study.terms).err()) {
        Some(why) => {
            Finding::warning("budget_spent", why, "`wardround budget` shows what each study has spent.")
        }
        None => {
            let (data_set, spent, limit) =
                (&account.data_set, account.epsilon_spent(), account.limit.epsilon);
            Finding::ok(
                "budget_ok",
                format!("the data set {data_set} has spent epsilon {spent:.3} of {limit}"),
            )
        }
    }
}
