//! In a study with noise, a site pays for each upload before it signs it, and never gets a payment back.
//!
//! The checks read the hospital's record as plain JSON, and count for themselves the uploads that have left the site.

use serde_json::Value;

use super::{Finding, ensure};
use crate::env::Env;
use crate::env::studies::StudyNumber;

/// One line of the record that is about an upload.
struct Charge {
    is_of_this_study: bool,
    round: u64,
    holds_update: bool,
}

/// Judges an upload as it leaves its site, and returns whether the record says that it holds an update. The check of the
/// mean shows whether that is true.
pub fn judge_upload(env: &mut Env, site: usize, study: StudyNumber, round: u64) -> Result<bool, String> {
    let most = env.cast.charter.body.privacy.expect("the study has noise").uploads as usize;
    let mut charges = charges(env, site)?;
    charges.retain(|charge| charge.is_of_this_study);
    let charge = charges.iter().rfind(|charge| charge.round == round);
    let charge = charge.ok_or(format!("site-{site} signed an upload in round {round} before it had paid"))?;
    if !charge.holds_update {
        let paid = charges.iter().filter(|charge| charge.holds_update).count();
        ensure!(paid >= most, "site-{site} sent noise alone after only {paid} of {most} uploads");
        env.coverage.reach("noise: a site sent noise alone");
        return Ok(false);
    }
    let (limit, sent) = (limit(env, site), &mut env.sites[site].spending.sent);
    sent.insert((study, round));
    let in_study = sent.iter().filter(|&&(of, _)| of == study).count();
    ensure!(in_study <= most, "site-{site} sent {in_study} updates, and the charter allows {most}");
    ensure!(sent.len() <= limit, "site-{site} sent {} updates, and its hospital allows {limit}", sent.len());
    if charges.iter().any(|it| it.holds_update && it.round < round && !sent.contains(&(study, it.round))) {
        env.coverage.reach("noise: a site went on after it had paid for an upload that never left");
    }
    Ok(true)
}

/// An agent may stop at its hospital's limit only once it has paid for all that the limit allows.
pub fn judge_stop(env: &mut Env, site: usize) -> Finding {
    let paid = charges(env, site)?.iter().filter(|charge| charge.holds_update).count();
    let limit = limit(env, site);
    ensure!(paid == limit, "site-{site} stopped after {paid} uploads, and its hospital allows {limit}");
    env.coverage.reach("noise: a site stopped at its hospital's limit");
    Ok(())
}

fn limit(env: &Env, site: usize) -> usize {
    let first = env.plan.noise.expect("the study has noise").hospitals_limit;
    (first + env.sites[site].spending.raised_by) as usize
}

/// Reads the record, which may only have grown.
fn charges(env: &mut Env, site: usize) -> Result<Vec<Charge>, String> {
    let record = std::fs::read_to_string(env.cast.budget_file(site)).map_err(|error| error.to_string())?;
    let earlier = std::mem::replace(&mut env.sites[site].spending.record, record.clone());
    ensure!(record.starts_with(&earlier), "site-{site} took something out of its budget's record");
    let charter = env.cast.charter.body.digest().to_string();
    let charge = |line: &str| {
        let upload = &serde_json::from_str::<Value>(line).ok()?["entry"]["upload"];
        Some(Charge {
            is_of_this_study: upload["charter"] == *charter,
            round: upload["round"].as_u64()?,
            holds_update: upload["holds_update"].as_bool()?,
        })
    };
    Ok(record.lines().filter_map(charge).collect())
}
