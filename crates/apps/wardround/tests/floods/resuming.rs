//! Nodes stop and die in the middle of an upload. Its site sends no whole chunk twice, and nothing of it outlasts the round.

use std::os::unix::fs::FileExt;
use std::{fs, io};

use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};
use wardround_client::Node;
use wardround_identity::Signed;
use wardround_model::{DType, Model, Tensor};
use wardround_net::reqwest::Body;
use wardround_protocol::{Offer, Operation, Steering, Upload, UploadQuery};

use crate::by_hand::{Dealt, Endless, PAUSE, send};
use crate::ward::{STALL, Ward};

const CHUNK: usize = 256 << 10;
const TENSOR: usize = 500;
/// An upload of so many values is held in memory, and is not copied while its node is well.
const SMALL: usize = 450_000;
/// One of so many is stored and copied as it arrives.
const LARGE: usize = 750_000;

struct Sender {
    ward: Ward,
    nodes: Vec<Node>,
    upload: Signed<Upload>,
    body: Vec<u8>,
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_goes_on_through_a_rolling_restart() {
    for parameters in [SMALL, LARGE] {
        let mut sender = Sender::new(3, parameters).await;
        // Each next node is the one that gets no copy, and so must fetch it.
        for (turn, (node, next)) in [(0, 2), (2, 1), (1, 0)].into_iter().enumerate() {
            let chunks = 3 * (turn + 1);
            sender.send_up_to(node, chunks * CHUNK + 99).await;
            sender.ward.stop(node, "-TERM").await;
            assert_eq!(sender.offset_at(next).await, chunks * CHUNK, "{parameters} values, turn {turn}");
            sender.ward.restart(node).await;
        }
        sender.finish_at(0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_goes_on_after_the_only_node_was_killed() {
    let mut sender = Sender::new(1, LARGE).await;
    sender.send_up_to(0, 5 * CHUNK + 99).await;
    sender.ward.stop(0, "-KILL").await;
    sender.ward.restart(0).await;
    assert_eq!(sender.offset_at(0).await, 5 * CHUNK);
    sender.finish_at(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_whose_end_a_power_cut_has_torn_goes_on_at_another_node_and_raises_no_alarm() {
    let mut sender = Sender::new(3, LARGE).await;
    sender.send_up_to(0, 5 * CHUNK + 99).await;
    for node in 0..2 {
        sender.ward.stop(node, "-KILL").await;
        for file in sender.ward.alliance.replicas[node].data.join("batches").read_dir().unwrap() {
            let file = fs::File::options().write(true).open(file.unwrap().path()).unwrap();
            file.write_all_at(&[0; 4096], 3 * CHUNK as u64).unwrap();
        }
        sender.ward.restart(node).await;
    }
    assert_eq!(sender.offset_at(2).await, 3 * CHUNK);
    for replica in &sender.ward.alliance.replicas {
        assert!(!fs::read_to_string(&replica.log).unwrap().contains("is damaged"));
    }
    sender.finish_at(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_is_erased_with_its_round_also_by_a_node_that_was_dead_then() {
    let mut sender = Sender::new(3, LARGE).await;
    sender.send_up_to(0, 5 * CHUNK + 99).await;
    sender.ward.stop(0, "-KILL").await;
    sender.finish_at(2).await;
    let folders = Vec::from_iter(sender.ward.alliance.replicas.iter().map(|it| it.data.join("batches")));
    let files = || Vec::from_iter(folders.iter().map(|folder| folder.read_dir().unwrap().count()));
    assert!(!files().contains(&0), "{:?}", files());
    let stop = Operation::Steer { study: "flood".parse().unwrap(), act: Steering::Stop };
    sender.ward.alliance.client().operate(&stop).await.unwrap();
    sender.ward.restart(0).await;
    let erased = async {
        while files() != [0; 3] {
            sleep(PAUSE).await;
        }
    };
    timeout(STALL, erased).await.expect("some files stay");
}

impl Sender {
    async fn new(replicas: usize, parameters: usize) -> Self {
        // Small tensors always have 64-bit words. A large one would send only samples in the first round.
        let tensor = |index| (Tensor::new(format!("w{index}"), [TENSOR], DType::F32), vec![0; 4 * TENSOR]);
        let model = Model::from_tensors((0..parameters / TENSOR).map(tensor)).unwrap();
        let ward = Ward::open_with_model(replicas, model, "rounds = 1\nexpected_training_s = 3000").await;
        // The cohort would wait for an absent site for half of that time.
        ward.alliance.sites.iter().for_each(|kit| drop(ward.start_agent(kit, Endless)));
        let kit = &ward.alliance.sites[0];
        let (upload, body) = Dealt::wait_for(&ward, kit).await.by_hand().upload(1);
        Self { nodes: Node::all(kit), ward, upload, body: body.to_vec() }
    }

    async fn offset_at(&self, node: usize) -> usize {
        let asking = async {
            loop {
                match self.nodes[node].offer(&self.upload).await {
                    Ok(Offer::SendFrom(offset)) => return offset as usize,
                    _ => sleep(PAUSE).await,
                }
            }
        };
        timeout(STALL, asking).await.expect("the node takes no upload")
    }

    /// Leaves the request open, as a site in the middle of its upload does.
    async fn send_up_to(&self, node: usize, end: usize) {
        let Upload { study, round, .. } = self.upload.body;
        while let offset = self.offset_at(node).await
            && offset < end
        {
            let bytes =
                stream::iter([io::Result::Ok(self.body[offset..end].to_vec())]).chain(stream::pending());
            let (node, query) = (self.nodes[node].clone(), UploadQuery::new(study, round, offset as u64));
            tokio::spawn(async move { node.upload(query, Body::wrap_stream(bytes)).await });
            sleep(40 * PAUSE).await;
        }
    }

    async fn finish_at(&self, node: usize) {
        let answer = timeout(STALL, send(&self.nodes[node], &self.upload, &self.body)).await;
        assert!(matches!(answer, Ok(Ok(Offer::Accepted(_)))), "{answer:?}");
    }
}
