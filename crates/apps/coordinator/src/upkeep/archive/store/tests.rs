use std::collections::BTreeMap;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::{Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep};

use super::*;

fn model() -> (Digest, Bytes) {
    let bytes = Bytes::from_iter((0..2 * PART_BYTES + 1).map(|index| (index % 251) as u8));
    (Digest::of(&bytes), bytes)
}

async fn put(store: &ArchiveStore, hash: Digest, bytes: &Bytes) -> io::Result<()> {
    store.put(hash, bytes.len() as u64, stream::iter([Ok(bytes.clone())]).boxed()).await
}

fn store_whose_writes_take(wait_put_per_call: Duration) -> ArchiveStore {
    let config = ThrottleConfig { wait_put_per_call, ..ThrottleConfig::default() };
    let objects = Arc::new(ThrottledStore::new(InMemory::new(), config));
    ArchiveStore {
        location: "slow".into(),
        for_parts: objects.clone(),
        objects,
        prefix: Path::default(),
        timing: Timing::default(),
        threads: None,
    }
}

#[tokio::test]
async fn a_file_of_several_parts_is_read_back_from_a_folder_at_any_offset() {
    let (folder, (hash, bytes)) = (tempfile::tempdir().unwrap(), model());
    let store = ArchiveStore::open(folder.path().to_str().unwrap(), Timing::default()).unwrap();
    put(&store, hash, &bytes).await.unwrap();
    for offset in [0, 7] {
        let rest: Vec<_> = store.stream(hash, offset).await.unwrap().try_collect().await.unwrap();
        assert!(rest.concat() == bytes[offset as usize..]);
    }
}

#[tokio::test]
async fn wrong_bytes_never_replace_a_stored_copy() {
    for len in [9, 2 * PART_BYTES] {
        let (store, bytes) = (store_whose_writes_take(Duration::ZERO), model().1);
        let hash = Digest::of(&bytes[..len]);
        put(&store, hash, &bytes.slice(..len)).await.unwrap();
        put(&store, hash, &bytes.slice(1..=len)).await.unwrap_err();
        store.check(hash).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_may_take_long_while_its_parts_arrive_and_is_given_up_if_one_does_not() {
    let ((hash, bytes), began) = (model(), Instant::now());
    put(&store_whose_writes_take(Duration::from_secs(29)), hash, &bytes).await.unwrap();
    assert!(began.elapsed() > 2 * Timing::default().give_up());
    let hung = put(&store_whose_writes_take(Duration::from_secs(3600)), hash, &bytes).await;
    assert_eq!(hung.unwrap_err().kind(), io::ErrorKind::TimedOut);
}

#[tokio::test]
async fn two_buckets_are_told_apart_without_the_right_to_list_them() {
    let s3 = FakeS3::start().await;
    let (first, second) = (s3.store("first"), s3.store("second"));
    assert!(!first.is_the_same_as(&second).await.unwrap());
    assert!(first.is_the_same_as(&s3.store("first")).await.unwrap());
    s3.state.lock().refuses_reads = true;
    first.is_the_same_as(&s3.store("first")).await.unwrap_err();
}

#[tokio::test]
async fn a_part_that_fails_late_is_sent_again_alone() {
    let (s3, (hash, bytes)) = (FakeS3::start().await, model());
    s3.state.lock().fails_part_after = Some(RETRY_TIME + Duration::from_millis(200));
    put(&s3.store("first"), hash, &bytes).await.unwrap();
    assert_eq!(s3.state.lock().parts_sent, 4);
}

#[tokio::test]
async fn a_bucket_that_never_answers_the_last_request_is_soon_given_up() {
    let (s3, (hash, bytes)) = (FakeS3::start().await, model());
    s3.state.lock().hangs_at_the_end = true;
    let store = s3.store("first");
    let skip_the_wait = async {
        while s3.state.lock().hangs_at_the_end {
            sleep(Duration::from_millis(10)).await;
        }
        tokio::time::pause();
        Instant::now()
    };
    let (hung, began) = tokio::join!(put(&store, hash, &bytes), skip_the_wait);
    assert_eq!(hung.unwrap_err().kind(), io::ErrorKind::TimedOut);
    assert!(began.elapsed() < 2 * Timing::default().give_up());
}

#[tokio::test]
async fn no_parts_stay_after_a_write_that_fails_or_is_dropped() {
    let (s3, (hash, bytes)) = (FakeS3::start().await, model());
    let has_parts = || !s3.state.lock().parts.is_empty();
    let until = async |wanted| {
        let waiting = async {
            while has_parts() != wanted {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(Duration::from_secs(30), waiting).await.expect("the parts stay");
    };
    let store = s3.store("first");
    s3.state.lock().refuses_to_complete = true;
    put(&store, hash, &bytes).await.unwrap_err();
    until(false).await;

    let stalling = stream::iter([Ok(bytes.slice(..PART_BYTES))]).chain(stream::pending()).boxed();
    tokio::select! {
        _ = store.put(hash, bytes.len() as u64, stalling) => panic!("it has no last part"),
        () = until(true) => {}
    }
    until(false).await;
}

/// As much of S3 as the archive uses, for a key that may not list the bucket.
struct FakeS3 {
    url: String,
    state: Arc<Mutex<Buckets>>,
}

#[derive(Default)]
struct Buckets {
    files: BTreeMap<String, Vec<u8>>,
    parts: BTreeMap<String, Bytes>,
    parts_sent: usize,
    fails_part_after: Option<Duration>,
    refuses_reads: bool,
    refuses_to_complete: bool,
    /// It is unset when that request has come.
    hangs_at_the_end: bool,
}

impl FakeS3 {
    async fn start() -> Self {
        let (listener, state) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::<Mutex<Buckets>>::default());
        let (url, buckets) = (format!("http://{}", listener.local_addr().unwrap()), state.clone());
        let answer = async move |method: Method, uri: Uri, body: Bytes| {
            if uri.query().is_some_and(|query| query.contains("partNumber")) {
                buckets.lock().parts_sent += 1;
                let delay = buckets.lock().fails_part_after.take();
                if let Some(delay) = delay {
                    sleep(delay).await;
                    return StatusCode::SERVICE_UNAVAILABLE.into_response();
                }
            }
            let is_the_end = method == Method::POST && uri.query().is_some_and(|it| it.contains("uploadId"));
            if is_the_end && std::mem::take(&mut buckets.lock().hangs_at_the_end) {
                std::future::pending::<()>().await;
            }
            buckets.lock().answer(method.as_str(), &uri, body)
        };
        let router = Router::new().fallback(answer).layer(DefaultBodyLimit::disable());
        tokio::spawn(axum::serve(listener, router).into_future());
        Self { url, state }
    }

    fn store(&self, bucket: &str) -> ArchiveStore {
        let s3 = AmazonS3Builder::new().with_endpoint(&self.url).with_allow_http(true).with_region("here");
        let s3 = s3.with_access_key_id("key").with_secret_access_key("secret");
        ArchiveStore::open_with(s3, &format!("s3://{bucket}"), Timing::default()).unwrap()
    }
}

impl Buckets {
    fn answer(&mut self, method: &str, uri: &Uri, body: Bytes) -> Response {
        let (path, query) = (uri.path().to_owned(), uri.query().unwrap_or_default());
        let mut reply = Vec::new();
        match (method, query.contains("uploadId")) {
            ("PUT", false) => _ = self.files.insert(path, body.into()),
            ("PUT", true) => _ = self.parts.insert(query.into(), body),
            ("DELETE", false) => _ = self.files.remove(&path),
            ("DELETE", true) => self.parts.clear(),
            ("POST", false) if query.contains("uploads") => {
                reply.extend(b"<Begun><UploadId>1</UploadId></Begun>")
            }
            ("POST", true) if !self.refuses_to_complete => {
                self.files
                    .insert(path, Vec::from_iter(std::mem::take(&mut self.parts).into_values()).concat());
                reply.extend(b"<Completed><ETag>1</ETag></Completed>");
            }
            ("GET" | "HEAD", _) if self.files.contains_key(&path) && !self.refuses_reads => {
                reply.clone_from(&self.files[&path]);
            }
            _ => return StatusCode::FORBIDDEN.into_response(),
        }
        ([("etag", "1".into()), ("content-length", reply.len().to_string())], reply).into_response()
    }
}
