//! The wide-area proxy: delay, loss, bandwidth limits and cuts between regions on loopback.
//!
//! Datagrams are sharded by the region of the destination node, so the queue of a directed link
//! belongs to one thread. Connections are sharded by node.

mod counters;
mod poller;
mod tcp;
mod tcp_connection;
mod udp;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use nix::sys::epoll::EpollEvent;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use parking_lot::{Mutex, RwLock};

pub use self::counters::ProxyCounters;
use self::counters::ShardCounters;
use self::poller::Poller;
use crate::error::Context;
use crate::{AddressPlan, Fault, LinkTable, Result, Topology};

/// A thread starts at most one iteration per interval, which batches system calls under load.
/// Traffic is delivered up to this much late, and never early (journal/063-proxy-timing.md).
const MIN_ITERATION_INTERVAL: Duration = Duration::from_micros(400);
/// A wake-up costs more than forwarding a datagram, so each transport has few threads
/// (journal/140-harness-cost.md).
const UDP_THREAD_COUNT: usize = 4;
const MIN_TCP_THREAD_COUNT: usize = 2;
const CORES_PER_TCP_THREAD: usize = 8;
/// Readiness events that one iteration handles.
const MAX_EVENT_COUNT: usize = 256;

/// State that all threads read.
struct Network {
    topology: Topology,
    addresses: AddressPlan,
    links: RwLock<Arc<LinkTable>>,
    confirmed_nodes: Vec<AtomicBool>,
    is_stopping: AtomicBool,
}

impl Network {
    fn is_confirmed(&self, node: u16) -> bool {
        self.confirmed_nodes[usize::from(node)].load(Ordering::SeqCst)
    }

    fn iter_region_nodes(&self, region: usize) -> impl Iterator<Item = u16> {
        self.addresses
            .iter_nodes()
            .filter(move |node| self.topology.get_node_region(*node) == region)
    }
}

/// The traffic of one transport to the nodes of some regions.
trait Shard: Send + 'static {
    /// Handles `events`, delivers what is due, and returns the next deadline.
    fn run_iteration(
        &mut self,
        events: &[EpollEvent],
        links: &Arc<LinkTable>,
        counters: &mut ShardCounters,
    ) -> Option<Instant>;
}

struct Worker {
    poller: Arc<Poller>,
    counters: Arc<Mutex<ShardCounters>>,
    thread: JoinHandle<()>,
}

/// A running proxy. Dropping it stops its threads and closes its ports.
pub struct Proxy {
    network: Arc<Network>,
    workers: Vec<Worker>,
}

impl Proxy {
    /// Binds the proxy's ports, after raising the process's descriptor limit to its maximum.
    /// Nothing is forwarded to a node before `set_node_confirmed`.
    pub fn start(topology: &Topology, addresses: AddressPlan) -> Result<Self> {
        topology.validate()?;
        getrlimit(Resource::RLIMIT_NOFILE)
            .and_then(|(_, maximum)| setrlimit(Resource::RLIMIT_NOFILE, maximum, maximum))
            .with_operation(|| "raise the file descriptor limit")?;
        let network = Arc::new(Network {
            topology: topology.clone(),
            addresses,
            links: RwLock::new(Arc::new(LinkTable::new(topology))),
            confirmed_nodes: addresses
                .iter_nodes()
                .map(|_| AtomicBool::new(false))
                .collect(),
            is_stopping: AtomicBool::new(false),
        });
        let sockets = udp::bind_sockets(addresses)?;
        let mut proxy = Self {
            network: network.clone(),
            workers: Vec::new(),
        };
        let region_count = topology.get_region_count();
        for index in 0..UDP_THREAD_COUNT {
            let regions = (index..region_count).step_by(UDP_THREAD_COUNT);
            proxy.spawn_worker(format!("proxy-udp-{index}"), |poller| {
                udp::UdpShard::new(network.clone(), regions, sockets.clone(), &poller)
            })?;
        }
        let core_count = std::thread::available_parallelism()?.get();
        let tcp_thread_count = MIN_TCP_THREAD_COUNT.max(core_count / CORES_PER_TCP_THREAD);
        for index in 0..tcp_thread_count {
            // This order spreads the nodes of a busy region over the threads.
            let nodes = (0..region_count).flat_map(|region| network.iter_region_nodes(region));
            let nodes = nodes.skip(index).step_by(tcp_thread_count);
            proxy.spawn_worker(format!("proxy-tcp-{index}"), |poller| {
                tcp::TcpShard::new(network.clone(), nodes, poller)
            })?;
        }
        Ok(proxy)
    }

    fn spawn_worker<S: Shard>(
        &mut self,
        name: String,
        build_shard: impl FnOnce(Arc<Poller>) -> Result<S>,
    ) -> Result<()> {
        let poller = Arc::new(Poller::new().with_operation(|| "create an epoll instance")?);
        let shard = build_shard(poller.clone())?;
        let counters = Arc::new(Mutex::new(ShardCounters::new()));
        let thread = std::thread::Builder::new()
            .name(name)
            .spawn({
                let (network, poller, counters) =
                    (self.network.clone(), poller.clone(), counters.clone());
                move || {
                    run_shard(shard, &network, &poller, &counters)
                        .expect("prctl, timerfd and epoll calls have valid arguments")
                }
            })
            .with_operation(|| "start a proxy thread")?;
        self.workers.push(Worker {
            poller,
            counters,
            thread,
        });
        Ok(())
    }

    /// Records whether `node` holds its ports. Without that, another program might hold them.
    pub fn set_node_confirmed(&self, node: u16, is_confirmed: bool) {
        self.network.confirmed_nodes[usize::from(node)].store(is_confirmed, Ordering::SeqCst);
    }

    /// Applies a link fault and ignores a process fault.
    pub fn apply_fault(&self, fault: &Fault) -> Result<()> {
        {
            let mut links = self.network.links.write();
            let mut changed_links = LinkTable::clone(&links);
            changed_links.apply_fault(fault)?;
            *links = Arc::new(changed_links);
        }
        self.wake_workers();
        Ok(())
    }

    pub fn get_links(&self) -> Arc<LinkTable> {
        self.network.links.read().clone()
    }

    pub fn get_counters(&self) -> ProxyCounters {
        let mut total = ShardCounters::new();
        for worker in &self.workers {
            total.add_counters(&worker.counters.lock());
        }
        total.into_summary()
    }

    fn wake_workers(&self) {
        self.workers.iter().for_each(|worker| worker.poller.wake());
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.network.is_stopping.store(true, Ordering::SeqCst);
        self.wake_workers();
        for worker in self.workers.drain(..) {
            // A panic in the thread has been printed already.
            let _ = worker.thread.join();
        }
    }
}

fn run_shard(
    mut shard: impl Shard,
    network: &Network,
    poller: &Poller,
    counters: &Mutex<ShardCounters>,
) -> nix::Result<()> {
    // The default slack would add 50 µs to every sleep.
    nix::sys::prctl::set_timerslack(1)?;
    let mut events = [EpollEvent::empty(); MAX_EVENT_COUNT];
    let mut deadline = None;
    while !network.is_stopping.load(Ordering::SeqCst) {
        let event_count = poller.wait_for_events(&mut events, deadline)?;
        let start_time = Instant::now();
        let links = network.links.read().clone();
        deadline = shard.run_iteration(&events[..event_count], &links, &mut counters.lock());
        std::thread::sleep(MIN_ITERATION_INTERVAL.saturating_sub(start_time.elapsed()));
    }
    Ok(())
}
