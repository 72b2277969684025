//! Runs a study's trainer as a confined child process.

use anyhow::Result;
use tracing::{info, warn};
use wardround_client::Node;
use wardround_identity::Name;
use wardround_site::studies::{Host, Recipe, Started};
use wardround_trainer::{ChildTrainer, Timeouts};

use crate::confinement::Plan;
use crate::packages;

/// The machine that the agent runs on.
pub struct ThisMachine;

impl Host for ThisMachine {
    type Trainer = ChildTrainer;
    type Link = Node;

    async fn check(&self, recipe: &Recipe) -> Result<()> {
        let plan = Plan::for_recipe(recipe)?;
        packages::check(recipe, &plan).await?;
        plan.command(&recipe.command).map(drop)
    }

    fn start(&self, recipe: &Recipe) -> Result<Started<ChildTrainer>> {
        let plan = Plan::for_recipe(recipe)?;
        match plan.confinement.method {
            Some(_) => info!("{plan}"),
            None => warn!("{plan}"),
        }
        let command = plan.command(&recipe.command)?;
        let trainer = ChildTrainer::spawn_with(&command, recipe.variables.clone(), Timeouts::default())?;
        Ok(Started { trainer, hidden: plan.confinement.method.map(|_| plan.confinement.hidden) })
    }

    async fn stop(&self, mut trainer: ChildTrainer, lets_it_return: bool) {
        if lets_it_return {
            trainer.until_idle().await;
        }
        trainer.kill().await;
    }

    fn link(&self, node: Node, _: Option<&Name>) -> Node {
        node
    }
}
