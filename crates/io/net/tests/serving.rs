use std::error::Error;
use std::net::SocketAddr;
use std::time::Duration;

use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use wardround_identity::{Caller, Kit, Role, Root, SigningKey, Terms, Time};
use wardround_net::{Client, Limits, client, listen, serve};

const HOUR: Duration = Duration::from_secs(3600);

fn start(kit: &Kit, limits: Limits) -> SocketAddr {
    let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    let router = Router::new()
        .route("/who", get(async |Extension(caller): Extension<Caller>| Json(caller)))
        .route("/refuse", post(async || StatusCode::FORBIDDEN))
        .route("/thread", get(async || std::thread::current().name().unwrap_or_default().to_owned()))
        .route("/hang", get(std::future::pending::<()>));
    tokio::spawn(serve(listener, kit, router, limits));
    address
}

fn alliance(limits: Limits) -> (Root, SocketAddr) {
    let root = Root::generate(vec![]);
    let address = start(&root.node_kit(1, &Terms::default()), limits);
    (root, address)
}

fn site(root: &Root) -> Kit {
    root.kit("site-0".parse().unwrap(), Role::Site, &Terms::default())
}

fn outsider(root: &Root) -> Kit {
    let mut kit = site(&Root::generate(vec![]));
    kit.root = root.public();
    kit
}

fn lapse(root: &Root, kit: &Kit) {
    kit.renewed(root.issue(&kit.membership(), Time::now() - 2 * HOUR, HOUR)).unwrap();
}

fn member(kit: &Kit) -> Caller {
    Caller::Member(kit.certificate())
}

async fn who(client: &Client, address: SocketAddr) -> Result<Caller, String> {
    let answer = async { client.get(format!("https://{address}/who")).send().await?.json().await };
    answer.await.map_err(|error| {
        let causes = std::iter::successors(Some(&error as &dyn Error), |&error| error.source());
        causes.map(ToString::to_string).collect()
    })
}

#[tokio::test]
async fn a_foreign_certificate_gets_in_as_a_stranger() {
    let (root, address) = alliance(Limits::default());
    assert_eq!(who(&client(&outsider(&root), None), address).await, Ok(Caller::Stranger));
}

#[tokio::test]
async fn a_lapsed_member_is_known_as_such_and_its_renewal_holds_from_the_next_request() {
    let (root, address) = alliance(Limits::default());
    let kit = site(&root);
    let client = client(&kit, None);
    lapse(&root, &kit);
    assert_eq!(who(&client, address).await, Ok(member(&kit)));
    kit.renewed(root.cluster.issue(&kit.membership(), Time::now(), HOUR)).unwrap();
    assert_eq!(who(&client, address).await, Ok(member(&kit)));
}

#[tokio::test]
async fn a_certificate_is_useless_without_its_key_at_either_end() {
    let (root, address) = alliance(Limits::default());
    let (mut thief, mut false_node) = (site(&root), root.node_kit(1, &Terms::default()));
    (thief.key, false_node.key) = (SigningKey::generate(), SigningKey::generate());
    assert!(who(&client(&thief, None), address).await.is_err());
    let error = who(&client(&site(&root), None), start(&false_node, Limits::default())).await.unwrap_err();
    assert!(error.contains("BadSignature"), "{error}");
}

#[tokio::test]
async fn a_client_accepts_only_a_current_node_of_its_alliance_with_the_expected_id() {
    let (root, address) = alliance(Limits::default());
    let kit = site(&root);
    assert_eq!(who(&client(&kit, Some(1)), address).await, Ok(member(&kit)));

    let mut lapsed = root.node_kit(2, &Terms::default());
    lapsed.cluster = None;
    lapse(&root, &lapsed);
    for (server, reason) in [
        (root.node_kit(1, &Terms::default()), "role node 1"),
        (site(&root), "role site"),
        (Root::generate(vec![]).node_kit(2, &Terms::default()), "not signed by this alliance"),
        (lapsed, "expired"),
    ] {
        let error = who(&client(&kit, Some(2)), start(&server, Limits::default())).await.unwrap_err();
        assert!(error.contains(reason), "{error}");
    }
}

#[tokio::test]
async fn a_node_that_was_down_past_its_expiry_renews_itself_before_serving() {
    let root = Root::generate(vec![]);
    let (node, kit) = (root.node_kit(1, &Terms::default()), site(&root));
    lapse(&root, &node);
    assert_eq!(who(&client(&kit, Some(1)), start(&node, Limits::default())).await, Ok(member(&kit)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refusal_reaches_a_caller_that_is_still_sending() {
    let (root, address) = alliance(Limits::default());
    for kit in [site(&root), outsider(&root)] {
        let client = client(&kit, None);
        for _ in 0..50 {
            let answer =
                client.post(format!("https://{address}/refuse")).body(vec![0; 16 << 20]).send().await;
            assert_eq!(answer.unwrap().status(), StatusCode::FORBIDDEN);
        }
    }
}

#[tokio::test]
async fn a_flood_of_strangers_and_silent_sockets_keeps_no_member_out() {
    let never = Limits { handshake_timeout: HOUR, stranger_timeout: HOUR, ..Limits::default() };
    let (root, address) = alliance(Limits { handshakes: 32, strangers: 4, members: 2, ..never });
    let (kit, stranger) = (site(&root), client(&outsider(&root), None));
    let held = tokio::spawn(client(&kit, None).get(format!("https://{address}/hang")).send());

    let mut strangers: tokio::task::JoinSet<_> =
        (0..24).map(|_| stranger.get(format!("https://{address}/hang")).send()).collect();
    for _ in 4..24 {
        assert!(strangers.join_next().await.unwrap().unwrap().is_err());
    }
    let mut silent =
        futures::future::try_join_all((0..100).map(|_| TcpStream::connect(address))).await.unwrap();

    assert_eq!(who(&client(&kit, None), address).await, Ok(member(&kit)));
    assert_eq!(silent[0].read(&mut [0]).await.unwrap(), 0);
    assert!(!held.is_finished());
}

/// The grace never ends here, so the member is either served at once or never.
#[tokio::test]
async fn a_member_does_not_wait_for_the_silent_sockets_of_another_address() {
    let never = Limits { handshake_timeout: HOUR, handshake_grace: HOUR, ..Limits::default() };
    let (root, address) = alliance(Limits { handshakes: 4, ..never });
    let mut silent = Vec::new();
    for _ in 0..8 {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        silent.push(socket.connect(address).await.unwrap());
    }
    let client = client(&site(&root), None);
    let answer = tokio::time::timeout(Duration::from_secs(5), who(&client, address)).await;
    assert!(matches!(answer, Ok(Ok(_))), "known issue: silent-sockets: the member got {answer:?}");
}

#[tokio::test]
async fn a_member_cannot_hold_more_than_its_share() {
    let (root, address) = alliance(Limits { per_member: 2, ..Limits::default() });
    let client = client(&site(&root), None);
    let mut requests: tokio::task::JoinSet<_> =
        (0..5).map(|_| client.get(format!("https://{address}/hang")).send()).collect();
    for _ in 2..5 {
        assert!(requests.join_next().await.unwrap().unwrap().is_err());
    }
}

#[tokio::test]
async fn a_handshake_that_never_comes_is_given_up() {
    let (_, address) = alliance(Limits { handshake_timeout: Duration::from_millis(50), ..Limits::default() });
    assert_eq!(TcpStream::connect(address).await.unwrap().read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn nodes_sites_and_strangers_are_served_on_threads_apart() {
    let (root, address) = alliance(Limits::default());
    let node = root.node_kit(2, &Terms::default());
    for (kit, thread) in [(node, "nodes"), (site(&root), "members"), (outsider(&root), "door")] {
        let answer = client(&kit, None).get(format!("https://{address}/thread")).send().await.unwrap();
        assert_eq!(answer.text().await.unwrap(), thread);
    }
}

/// The runtime that opens the connection is then never run again, as if its threads all waited for a lock.
#[tokio::test(flavor = "multi_thread")]
async fn an_urgent_clients_connection_works_while_the_runtime_that_opened_it_is_stuck() {
    let (root, address) = alliance(Limits::default());
    let client = wardround_net::urgent_client(&root.node_kit(2, &Terms::default()), 1);
    let call = move || {
        let client = client.clone();
        async move { client.send(client.get(format!("https://{address}/thread"))).await.unwrap().text().await }
    };
    let (stuck, first_call) =
        (tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap(), call());
    let stuck = tokio::task::spawn_blocking(move || stuck.block_on(first_call).map(|_| stuck)).await.unwrap();
    let answer = tokio::time::timeout(Duration::from_secs(60), call()).await;
    stuck.unwrap().shutdown_background();
    assert_eq!(answer.unwrap().unwrap(), "nodes");
}
