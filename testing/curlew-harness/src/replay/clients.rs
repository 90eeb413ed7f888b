//! The clients that submit the trace.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use curlew_client::{Client, ClientConfig};
use curlew_testnet::Testnet;
use curlew_types::OperatorId;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::workload::{OPERATOR_COUNT, read_trace};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
pub enum ClientMode {
    /// Each operator has its own client and connections.
    PerOperator,
    /// All operators of a region share one client, as behind a gateway.
    PerRegion,
}

struct RegionWriters {
    /// The region's other clients and its relays share its connector, and so its certificate cache.
    gateway: Client,
    /// Sorted by operator.
    operators: Vec<(OperatorId, Client)>,
}

pub struct Writers {
    regions: Vec<RegionWriters>,
    mode: ClientMode,
    state_directory: TempDir,
}

impl Writers {
    /// Returns one client per region.
    pub fn new(testnet: &Testnet) -> Result<Self> {
        // Real clients do not share a file system journal with the nodes.
        let state_directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
        let build_region = |region| {
            let config = ClientConfig {
                state_directory: state_directory.path().join(format!("gateway-{region}")),
                ..testnet.get_client_config(region)
            };
            Ok(RegionWriters {
                gateway: Client::from_config(&config, None)?,
                operators: Vec::new(),
            })
        };
        let regions = (0..testnet.get_cluster().get_region_count()).map(build_region);
        Ok(Self {
            regions: regions.collect::<Result<_>>()?,
            mode: ClientMode::PerRegion,
            state_directory,
        })
    }

    /// Adds a client in `regions` for each operator of the trace that `mode` or `separate_operators` asks for.
    /// A trace may use an operator in several regions, so only its first `OPERATOR_COUNT` pairs count.
    pub fn add_operators(
        &mut self,
        workload_directory: &Path,
        mode: ClientMode,
        separate_operators: &[OperatorId],
        regions: &[usize],
    ) -> Result<()> {
        self.mode = mode;
        let (mut trace, mut pairs) = (read_trace(workload_directory)?, BTreeSet::new());
        while pairs.len() < OPERATOR_COUNT as usize
            && let Some(request) = trace.next().transpose()?
        {
            pairs.insert((request.region % self.regions.len(), request.operator));
        }
        for (region, operator) in pairs {
            let is_separate =
                mode == ClientMode::PerOperator || separate_operators.contains(&operator);
            if is_separate && regions.contains(&region) {
                let client = self.build_client(region, &format!("operator-{operator}"))?;
                self.regions[region].operators.push((operator, client));
            }
        }
        Ok(())
    }

    /// Returns a new client in `region` with its own connections and height file.
    pub fn build_client(&self, region: usize, name: &str) -> Result<Client> {
        let state_directory = self.state_directory.path().join(format!("{name}-{region}"));
        let connector = self.get_gateway(region).get_connector().clone();
        // Each client stands for a process.
        Ok(Client::new(connector.with_own_streams(), &state_directory)?)
    }

    pub fn iter_operator_clients(&self) -> impl Iterator<Item = &Client> {
        (self.regions.iter()).flat_map(|region| region.operators.iter().map(|(_, client)| client))
    }

    pub fn iter_clients(&self) -> impl Iterator<Item = &Client> {
        let gateways = self.regions.iter().map(|region| &region.gateway);
        gateways.chain(self.iter_operator_clients())
    }

    pub fn get_gateway(&self, region: usize) -> &Client {
        &self.regions[region].gateway
    }

    /// In mode `PerOperator`, an operator without a client in `region` uses that of another operator.
    pub fn get_client(&self, region: usize, operator: OperatorId) -> &Client {
        let RegionWriters { gateway, operators } = &self.regions[region];
        match operators.binary_search_by_key(&operator, |(operator, _)| *operator) {
            Ok(index) => &operators[index].1,
            Err(_) if self.mode == ClientMode::PerRegion || operators.is_empty() => gateway,
            Err(_) => &operators[operator as usize % operators.len()].1,
        }
    }

    /// Returns the number of clients that submit in `regions`.
    pub fn count_clients(&self, regions: &[usize]) -> usize {
        let gateway_count = usize::from(self.mode == ClientMode::PerRegion);
        regions
            .iter()
            .map(|region| self.regions[*region].operators.len() + gateway_count)
            .sum()
    }
}
