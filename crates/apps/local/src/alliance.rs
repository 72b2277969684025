//! Makes an alliance's root, kits and nodes in one folder.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use wardround_client::Client;
use wardround_identity::{Approvals, Kit, Name, NodeAddress, Role, Root, Terms};
use wardround_model::Base;
use wardround_protocol::{Definition, NewStudy, Operation};
use wardround_site::budget::Budget;

use crate::{Replica, free_ports};

/// The shape of a local alliance.
#[derive(Debug, Clone)]
pub struct Plan {
    /// Nodes that vote, with ids from 1.
    pub replicas: usize,
    /// Further nodes, which do not.
    pub aggregators: usize,
    /// One entry for each of `site-0`, `site-1`, ...: its region.
    pub site_regions: Vec<Option<Name>>,
    /// The lifetime of everyone's first certificate, and of renewals.
    pub certificate_lifetime: Duration,
}

impl Plan {
    pub fn new(replicas: usize, sites: usize) -> Self {
        let certificate_lifetime = Terms::default().certificate_lifetime;
        Self { replicas, aggregators: 0, site_regions: vec![None; sites], certificate_lifetime }
    }
}

/// An alliance on this machine. Each party's kit is in a folder of its name, and the root is in `root`.
#[derive(Debug)]
pub struct LocalAlliance {
    pub dir: PathBuf,
    pub root: Root,
    pub replicas: Vec<Replica>,
    pub operator: Kit,
    pub auditor: Kit,
    pub reader: Kit,
    pub sites: Vec<Kit>,
}

impl LocalAlliance {
    /// Picks ports and writes all kits, but starts nothing. `program` is the `wardround` binary.
    pub fn create(dir: &Path, program: &Path, plan: &Plan) -> Result<Self> {
        let dir = std::path::absolute(dir)?;
        ensure!(plan.replicas > 0, "a cluster needs at least one replica");
        ensure!(
            !dir.join("root").exists(),
            "{} holds an earlier cluster; remove it or choose a new folder",
            dir.display()
        );

        let ports = free_ports(plan.replicas + plan.aggregators)?;
        let replica = |(id, port)| {
            Replica::new(&dir, program, id, id <= plan.replicas as u64, port, plan.certificate_lifetime)
        };
        let replicas: Vec<Replica> = (1..).zip(ports).map(replica).collect();
        let address = |node: &Replica| NodeAddress { id: node.id, url: node.url.clone(), voter: node.voter };
        let root = Root::create(dir.join("root"), replicas.iter().map(address).collect())?;

        let terms = Terms { certificate_lifetime: plan.certificate_lifetime, ..Terms::default() };
        for replica in &replicas {
            root.node_kit(replica.id, &terms).save(&replica.kit)?;
        }
        let kit = |name: &str, role, region| -> Result<Kit> {
            let kit = root.kit(name.parse()?, role, &Terms { region, ..terms.clone() });
            kit.save_unsynced(dir.join(name))?;
            Ok(kit)
        };
        let sites = (plan.site_regions.par_iter().enumerate())
            .map(|(index, region)| kit(&format!("site-{index}"), Role::Site, region.clone()))
            .collect::<Result<_>>()?;
        let operator = kit("operator", Role::Operator, None)?;
        let auditor = kit("auditor", Role::Auditor, None)?;
        let reader = kit("reader", Role::Reader, None)?;
        Ok(Self { dir, root, replicas, operator, auditor, reader, sites })
    }

    pub fn kit_dir(&self, kit: &Kit) -> PathBuf {
        self.dir.join(kit.name().as_str())
    }

    /// The operator's client, patient enough for nodes that have only just been started.
    pub fn client(&self) -> Client {
        Client::new(&self.operator).with_timeout(Duration::from_secs(120))
    }

    /// Where [`Self::start_study`] writes the signed charter.
    pub fn charter_file(&self) -> PathBuf {
        self.dir.join("charter.json")
    }

    /// Founds the cluster, enrols the sites, signs and approves the study, and starts it.
    pub async fn start_study(&self, definition: Definition) -> Result<()> {
        self.found_and_enrol().await?;
        let study = self.approve_study(definition, &self.charter_file())?;
        self.client().start_study(&study, |_| {}).await.context("cannot start the study")?;
        Ok(())
    }

    pub async fn found_and_enrol(&self) -> Result<()> {
        const SITES_PER_ENTRY: usize = 500;
        let client = self.client();
        client.found().await.context("cannot found the cluster")?;
        for sites in self.sites.chunks(SITES_PER_ENTRY) {
            let enrolment = Operation::Enrol(sites.iter().map(Kit::membership).collect());
            client.operate(&enrolment).await.context("cannot enrol the sites")?;
        }
        Ok(())
    }

    /// Signs the study's charter, writes it to `charter_file`, and approves it in the kit of each of its sites.
    pub fn approve_study(&self, definition: Definition, charter_file: &Path) -> Result<NewStudy<Base>> {
        let Definition { charter, settings, first_model } = definition;
        let (digest, charter) = (charter.digest(), self.root.sign(charter));
        std::fs::write(charter_file, serde_json::to_vec_pretty(&charter)?)?;
        for site in self.sites.iter().filter(|site| charter.body.members.has_site(&site.name())) {
            // Each study gets a budget of its own, since a trial has no hospital to set a limit.
            if let Some(terms) = charter.body.privacy {
                let name = &charter.body.name;
                Budget::of(&self.kit_dir(site), name.clone()).add_study(name, digest, terms, 0)?;
            }
            Approvals::in_kit(self.kit_dir(site)).add_unsynced(&charter.body.name, digest)?;
        }
        Ok(NewStudy { charter, settings, first_model })
    }
}
