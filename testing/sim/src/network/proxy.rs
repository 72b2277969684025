use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use nix::sys::socket::setsockopt;
use nix::sys::socket::sockopt::IpBindAddressNoPort;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::Rate;
use crate::own_failures;
use crate::record::now_us;

/// Listens until it is dropped, which also ends its connections.
pub struct Proxy {
    pub address: SocketAddr,
    _accepting: JoinSet<()>,
}

/// What lies between a caller and the party that it calls.
#[derive(Clone, Default)]
pub struct Path {
    pub outbound: Direction,
    pub inbound: Direction,
    /// Each notification resets the connections open at the time.
    pub resets: Arc<Notify>,
    /// Without one, every connection is let through.
    pub firewall: Option<watch::Receiver<Firewall>>,
    /// Whether each site calls a node from an address of its own, as real sites do. Thousands of sites would use up the
    /// ports of one address, and the handshakes that a node allows it.
    pub has_own_address: bool,
}

/// What becomes of the caller's connections. Of two rules that overlap, the later one here holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Firewall {
    #[default]
    Open,
    /// New connections wait without an answer, and those that are open go on.
    DropsNew,
    /// All connections are reset.
    Refuses,
}

#[derive(Clone, Default)]
pub struct Direction {
    pub rates: Vec<Rate>,
    pub delay: Duration,
    /// What a fault adds to the delay at present.
    pub extra_delay: Option<watch::Receiver<Duration>>,
    /// While true nothing gets through, not even a close. Afterwards it all does, as TCP would send it again.
    pub cut: Option<watch::Receiver<bool>>,
    /// When the sender last had bytes waiting, in microseconds since 1970. Its socket takes megabytes at once, so the
    /// sender itself cannot tell when the last of them has left.
    pub backlog_us: Arc<AtomicU64>,
}

const WHO: &str = "a simulated link";
/// The most bytes in flight on a path that has no rate.
const LARGEST_WINDOW: usize = 16 << 20;
/// Timers fire late, which adds to a path's delay.
const LATE_TIMERS: Duration = Duration::from_millis(3);
const LARGEST_PIECE: usize = 64 * 1024;
/// The size of each of the proxy's socket buffers. Loopback's grow to megabytes, which would hide a slow link from
/// its sender.
const SOCKET_BUFFER: u32 = 256 * 1024;

/// Every proxy listens on this port, at a loopback address of its own. With a port each, the 30,000 proxies of 10,000
/// sites would take more than the kernel has for outgoing connections.
const PORT: u16 = 17_000;

impl Proxy {
    pub fn start(to: SocketAddr, path: Path) -> io::Result<Self> {
        let listener = loop {
            let (socket, [a, b, c]) = (socket()?, rand::random::<[u8; 3]>().map(|byte| byte.clamp(1, 254)));
            match socket.bind((Ipv4Addr::new(127, a, b, c), PORT).into()) {
                Ok(()) => break socket.listen(4096)?,
                Err(error) if error.kind() == io::ErrorKind::AddrInUse && !is_taken_everywhere() => {}
                Err(error) => return Err(error),
            }
        };
        let address = listener.local_addr()?;
        let mut accepting = JoinSet::new();
        accepting.spawn(accept(listener, to, path));
        Ok(Self { address, _accepting: accepting })
    }
}

/// Whether another program listens on [`PORT`] at every address. No proxy takes this one.
fn is_taken_everywhere() -> bool {
    std::net::TcpStream::connect((Ipv4Addr::LOCALHOST, PORT)).is_ok()
}

impl Path {
    /// Waits until the firewall is in a state for which `holds` is true.
    async fn until_firewall(&self, holds: impl Fn(Firewall) -> bool) {
        if let Some(mut firewall) = self.firewall.clone() {
            let _ = firewall.wait_for(|firewall| holds(*firewall)).await;
        } else if !holds(Firewall::Open) {
            std::future::pending().await
        }
    }
}

impl Direction {
    fn delay(&self) -> Duration {
        self.delay + self.extra_delay.as_ref().map_or(Duration::ZERO, |extra| *extra.borrow())
    }

    async fn uncut(&self) {
        if let Some(mut cut) = self.cut.clone() {
            let _ = cut.wait_for(|cut| !cut).await;
        }
    }

    /// Carries bytes until the sender closes. A close or a reset travels behind the bytes before it.
    async fn carry(&self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
        let (departures, mut arrivals) = mpsc::unbounded_channel::<(Instant, io::Result<Bytes>)>();
        let (in_flight, mut window) = watch::channel(0);
        let send = async {
            loop {
                let piece = self.next_piece(&mut from).await;
                let last = !piece.as_ref().is_ok_and(|piece| !piece.is_empty());
                _ = window.wait_for(|bytes| *bytes < self.window_bytes()).await;
                in_flight.send_modify(|bytes| *bytes += piece.as_ref().map_or(0, Bytes::len));
                if departures.send((Instant::now() + self.delay(), piece)).is_err() || last {
                    return std::future::pending().await;
                }
            }
        };
        let deliver = async {
            while let Some((due, piece)) = arrivals.recv().await {
                wait_until(due).await;
                self.uncut().await;
                match piece? {
                    piece if piece.is_empty() => break,
                    piece => {
                        to.write_all(&piece).await?;
                        in_flight.send_modify(|bytes| *bytes -= piece.len());
                    }
                }
            }
            to.shutdown().await
        };
        tokio::select! {
            never = send => never,
            done = deliver => done,
        }
    }

    /// The most bytes in flight. As with a TCP window, it is enough to fill the path and little more, so that a slow
    /// link further on holds the sender back.
    fn window_bytes(&self) -> usize {
        let fills_path = self.rates.iter().map(|rate| rate.bytes_in(self.delay() + LATE_TIMERS)).min();
        fills_path.map_or(LARGEST_WINDOW, |bytes| LARGEST_WINDOW.min(bytes.saturating_add(2 * LARGEST_PIECE)))
    }

    async fn next_piece(&self, from: &mut ReadHalf<'_>) -> io::Result<Bytes> {
        from.readable().await?;
        let size = self.rates.iter().map(Rate::piece_bytes).min().unwrap_or(LARGEST_PIECE);
        let mut piece = BytesMut::with_capacity(size);
        from.read_buf(&mut piece).await?;
        let now = Instant::now();
        wait_until(self.rates.iter().map(|rate| rate.reserve(piece.len(), now)).max().unwrap_or(now)).await;
        if piece.len() == size {
            self.backlog_us.store(now_us(), Relaxed);
        }
        Ok(piece.freeze())
    }
}

fn socket() -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(SOCKET_BUFFER)?;
    socket.set_send_buffer_size(SOCKET_BUFFER)?;
    Ok(socket)
}

async fn accept(listener: TcpListener, to: SocketAddr, path: Path) {
    let (path, mut connections) = (Arc::new(path), JoinSet::new());
    loop {
        match listener.accept().await {
            Ok((caller, _)) => drop(connections.spawn(connection(caller, to, path.clone()))),
            Err(error) => {
                own_failures::note_if_shortage(WHO, &error);
                sleep(Duration::from_millis(50)).await;
            }
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn connection(mut caller: TcpStream, to: SocketAddr, path: Arc<Path>) {
    let closed_cleanly = tokio::select! {
        result = relay(&mut caller, to, &path) => result.is_ok(),
        () = path.resets.notified() => false,
        () = path.until_firewall(|firewall| firewall == Firewall::Refuses) => false,
    };
    if !closed_cleanly {
        let _ = caller.set_zero_linger();
    }
}

async fn relay(caller: &mut TcpStream, to: SocketAddr, path: &Path) -> io::Result<()> {
    let connecting = async {
        // TCP's own handshake takes a round trip, and needs both directions.
        wait_until(Instant::now() + path.outbound.delay() + path.inbound.delay()).await;
        path.until_firewall(|firewall| firewall == Firewall::Open).await;
        path.outbound.uncut().await;
        path.inbound.uncut().await;
        let socket = socket()?;
        if path.has_own_address && to.ip().is_loopback() {
            // The site's own link chooses the address, and a relay behind it keeps that.
            let from = Some(caller.peer_addr()?).filter(|peer| peer.ip() != Ipv4Addr::LOCALHOST);
            setsockopt(&socket, IpBindAddressNoPort, &true)?;
            socket.bind((from.unwrap_or(caller.local_addr()?).ip(), 0).into())?;
        }
        socket.connect(to).await
    };
    let mut callee = tokio::select! {
        connected = connecting => connected.inspect_err(|error| _ = own_failures::note_if_shortage(WHO, error))?,
        () = given_up(caller) => return Ok(()),
    };
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    let inbound = path.inbound.carry(from_callee, to_caller);
    // A node may answer and hang up while its caller is still sending, and that answer must still arrive.
    let outbound = async { path.outbound.carry(from_caller, to_callee).await.or(Ok(())) };
    tokio::pin!(inbound);
    tokio::select! {
        done = &mut inbound => done,
        done = outbound => inbound.await.and(done),
    }
}

/// A caller that gives up on a node with a full queue must not be heard there later. Otherwise the node would spend its
/// time on handshakes with callers that are gone, and never catch up. And through a long cut, every abandoned call would
/// keep a file open.
async fn given_up(caller: &TcpStream) {
    loop {
        sleep(Duration::from_millis(500)).await;
        if caller.ready(Interest::READABLE).await.map_or(true, |ready| ready.is_read_closed()) {
            return;
        }
    }
}

/// Skips the timer, and its millisecond, when the time has come already.
async fn wait_until(due: Instant) {
    if due > Instant::now() {
        sleep_until(due).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn connect(path: Path) -> (TcpStream, TcpStream, Proxy) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = Proxy::start(listener.local_addr().unwrap(), path).unwrap();
        let caller = TcpStream::connect(proxy.address).await.unwrap();
        (caller, listener.accept().await.unwrap().0, proxy)
    }

    #[tokio::test]
    async fn a_one_way_cut_is_silent_and_loses_nothing_once_healed() {
        let (cut, is_cut) = watch::channel(false);
        let inbound = Direction { cut: Some(is_cut), ..Direction::default() };
        let (mut caller, mut callee, _proxy) = connect(Path { inbound, ..Path::default() }).await;
        cut.send_replace(true);
        caller.write_u8(1).await.unwrap();
        assert_eq!(callee.read_u8().await.unwrap(), 1);
        callee.write_u8(2).await.unwrap();
        drop(callee);
        assert!(tokio::time::timeout(Duration::from_millis(200), caller.read_u8()).await.is_err());
        cut.send_replace(false);
        assert_eq!(caller.read_u8().await.unwrap(), 2);
    }

    #[tokio::test]
    async fn a_call_that_is_abandoned_during_a_cut_keeps_no_file_open() {
        let (_cut, is_cut) = watch::channel(true);
        let inbound = Direction { cut: Some(is_cut), ..Direction::default() };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy =
            Proxy::start(listener.local_addr().unwrap(), Path { inbound, ..Path::default() }).unwrap();
        let mut caller = TcpStream::connect(proxy.address).await.unwrap();
        caller.shutdown().await.unwrap();
        let closed = tokio::time::timeout(Duration::from_secs(30), caller.read_u8()).await;
        assert!(closed.expect("the proxy holds on to the socket").is_err());
    }

    #[tokio::test]
    async fn a_firewall_that_drops_new_connections_spares_open_ones_and_one_that_refuses_does_not() {
        let (rule, firewall) = watch::channel(Firewall::Open);
        let (mut caller, mut callee, _proxy) =
            connect(Path { firewall: Some(firewall), ..Path::default() }).await;
        rule.send_replace(Firewall::DropsNew);
        callee.write_u8(1).await.unwrap();
        assert_eq!(caller.read_u8().await.unwrap(), 1);
        rule.send_replace(Firewall::Refuses);
        assert_eq!(caller.read_u8().await.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    }

    #[tokio::test]
    async fn a_path_hides_few_bytes_from_a_sender_whose_receiver_does_not_read() {
        let outbound = Direction { rates: vec![Rate::mbit(1000.0)], ..Direction::default() };
        let (mut caller, _callee, _proxy) = connect(Path { outbound, ..Path::default() }).await;
        // The two ends' own buffers take up to 10 MiB of it.
        let bytes = vec![0; 14 << 20];
        assert!(tokio::time::timeout(Duration::from_millis(500), caller.write_all(&bytes)).await.is_err());
    }

    #[tokio::test]
    async fn a_reset_reaches_the_caller_as_an_error() {
        let path = Path::default();
        let (mut caller, mut callee, _proxy) = connect(path.clone()).await;
        callee.write_u8(1).await.unwrap();
        caller.read_u8().await.unwrap();
        path.resets.notify_waiters();
        assert_eq!(caller.read_u8().await.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    }
}
