//! A disk in memory that guarantees only what `fsync` guarantees.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use curlew_node::storage::{Disk, DiskFile, StorageOptions};
use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The unit of a torn write. It is smaller than a frame header, so headers tear too.
const SECTOR_BYTES: usize = 16;

#[derive(Clone)]
enum FileChange {
    Write { offset: usize, bytes: Vec<u8> },
    Truncate(usize),
}

#[derive(Clone, Default)]
struct Inode {
    durable: Vec<u8>,
    unsynced: Vec<FileChange>,
}

impl Inode {
    fn apply_change(&mut self, change: FileChange) {
        match change {
            FileChange::Write { offset, bytes } => {
                self.durable
                    .resize(self.durable.len().max(offset + bytes.len()), 0);
                self.durable[offset..][..bytes.len()].copy_from_slice(&bytes);
            }
            FileChange::Truncate(length) => self.durable.truncate(length),
        }
    }

    /// Each unsynced sector is written, lost or garbled, independently of the others.
    fn tear_unsynced(&mut self, rng: &mut impl Rng) {
        let survival_probability = [0.0, 0.5, 0.95, 1.0][rng.random_range(0..4)];
        for change in std::mem::take(&mut self.unsynced) {
            let FileChange::Write { offset, bytes } = &change else {
                if rng.random() {
                    self.apply_change(change);
                }
                continue;
            };
            for (index, sector) in bytes.chunks(SECTOR_BYTES).enumerate() {
                let mut bytes = sector.to_vec();
                if !rng.random_bool(survival_probability) {
                    if rng.random_ratio(7, 8) {
                        continue;
                    }
                    rng.fill_bytes(&mut bytes);
                }
                self.apply_change(FileChange::Write {
                    offset: offset + index * SECTOR_BYTES,
                    bytes,
                });
            }
        }
    }
}

/// An atomic creation, rename or removal.
#[derive(Clone)]
struct NameChange {
    inode: usize,
    from: Option<String>,
    to: Option<String>,
}

impl NameChange {
    fn apply_to(&self, names: &mut BTreeMap<String, usize>) {
        names.retain(|name, inode| (Some(name), *inode) != (self.from.as_ref(), self.inode));
        names.extend(self.to.clone().map(|name| (name, self.inode)));
    }
}

#[derive(Clone)]
struct State {
    rng: ChaCha8Rng,
    inodes: Vec<Inode>,
    names: BTreeMap<String, usize>,
    durable_names: BTreeMap<String, usize>,
    unsynced_names: Vec<NameChange>,
    /// After this many more operations, every operation fails.
    remaining_operation_count: Option<usize>,
}

impl State {
    fn count_operation(&mut self) -> io::Result<()> {
        if let Some(count) = &mut self.remaining_operation_count {
            *count = count.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(())
    }

    fn find_inode(&self, name: &str) -> io::Result<usize> {
        Ok(*self.names.get(name).ok_or(io::ErrorKind::NotFound)?)
    }

    fn change_name(&mut self, inode: usize, from: Option<&str>, to: Option<&str>) {
        let change = NameChange {
            inode,
            from: from.map(String::from),
            to: to.map(String::from),
        };
        change.apply_to(&mut self.names);
        self.unsynced_names.push(change);
    }

    /// As on Linux, a failed sync discards the data that it could not write.
    fn sync_inode(&mut self, inode: usize) -> io::Result<()> {
        self.count_operation()
            .inspect_err(|_| self.inodes[inode].tear_unsynced(&mut self.rng))?;
        let inode = &mut self.inodes[inode];
        std::mem::take(&mut inode.unsynced)
            .into_iter()
            .for_each(|change| inode.apply_change(change));
        Ok(())
    }
}

pub struct SimulatedDisk(Arc<Mutex<State>>);

impl SimulatedDisk {
    pub fn new(seed: u64) -> Arc<Self> {
        Self::from_state(State {
            rng: ChaCha8Rng::seed_from_u64(seed),
            inodes: Vec::new(),
            names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            unsynced_names: Vec::new(),
            remaining_operation_count: None,
        })
    }

    fn from_state(state: State) -> Arc<Self> {
        Arc::new(Self(Arc::new(Mutex::new(state))))
    }

    /// Returns sizes so small that a few simulated seconds cover several snapshots.
    pub fn build_storage_options(seed: u64) -> StorageOptions {
        StorageOptions {
            block_bytes: 64,
            growth_bytes: 2048,
            min_log_limit_bytes: 16 << 10,
            chunk_record_count: 24,
            ..StorageOptions::new(seed)
        }
    }

    /// Returns what a power loss at this moment could leave, as an independent disk.
    pub fn copy_image(&self) -> Arc<Self> {
        let copy = Self::from_state(self.0.lock().clone());
        copy.set_failure_countdown(None);
        copy.lose_power();
        copy
    }

    /// Lets `operation_count` operations succeed and fails all later ones with `ENOSPC`. `None` ends the fault.
    pub fn set_failure_countdown(&self, operation_count: Option<usize>) {
        self.0.lock().remaining_operation_count = operation_count;
    }

    /// Keeps a random subset of the unsynced sectors and directory changes.
    pub fn lose_power(&self) {
        let state = &mut *self.0.lock();
        for inode in state
            .inodes
            .iter_mut()
            .filter(|inode| !inode.unsynced.is_empty())
        {
            inode.tear_unsynced(&mut state.rng);
        }
        for change in state
            .unsynced_names
            .drain(..)
            .filter(|_| state.rng.random())
        {
            change.apply_to(&mut state.durable_names);
        }
        state.names = state.durable_names.clone();
    }

    /// Changes the synced contents of a file, if it exists.
    pub fn edit_file(&self, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
        let mut state = self.0.lock();
        if let Ok(inode) = state.find_inode(name) {
            edit(&mut state.inodes[inode].durable);
        }
    }

    fn begin_operation(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.0.lock();
        state.count_operation()?;
        Ok(state)
    }

    fn move_name(&self, from: &str, to: Option<&str>) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        let inode = state.find_inode(from)?;
        state.change_name(inode, Some(from), to);
        Ok(())
    }
}

impl Disk for SimulatedDisk {
    fn has_file(&self, name: &str) -> io::Result<bool> {
        Ok(self.begin_operation()?.names.contains_key(name))
    }

    fn read_durable(&self, name: &str) -> io::Result<Vec<u8>> {
        let mut state = self.0.lock();
        let inode = state.find_inode(name)?;
        state.sync_inode(inode)?;
        Ok(state.inodes[inode].durable.clone())
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let mut state = self.begin_operation()?;
        let inode = state.find_inode(name).unwrap_or(state.inodes.len());
        if inode == state.inodes.len() {
            state.inodes.push(Inode::default());
            state.change_name(inode, None, Some(name));
        }
        state.inodes[inode].unsynced.push(FileChange::Truncate(0));
        Ok(Box::new(SimulatedFile {
            state: self.0.clone(),
            inode,
        }))
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(SimulatedFile {
            inode: self.begin_operation()?.find_inode(name)?,
            state: self.0.clone(),
        }))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.move_name(from, Some(to))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.move_name(name, None)
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        state.durable_names = state.names.clone();
        state.unsynced_names.clear();
        Ok(())
    }
}

struct SimulatedFile {
    state: Arc<Mutex<State>>,
    inode: usize,
}

impl DiskFile for SimulatedFile {
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.state.lock();
        let result = state.count_operation();
        // A write that fails, or whose process is killed, leaves any prefix in the page cache.
        let length = if result.is_ok() || state.rng.random() {
            bytes.len()
        } else {
            state.rng.random_range(0..=bytes.len())
        };
        state.inodes[self.inode].unsynced.push(FileChange::Write {
            offset: offset as usize,
            bytes: bytes[..length].to_vec(),
        });
        result
    }

    fn truncate(&mut self, max_length: u64) -> io::Result<()> {
        let mut state = self.state.lock();
        state.count_operation()?;
        state.inodes[self.inode]
            .unsynced
            .push(FileChange::Truncate(max_length as usize));
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        let inode = &self.state.lock().inodes[self.inode];
        let length =
            inode
                .unsynced
                .iter()
                .fold(inode.durable.len(), |length, change| match change {
                    FileChange::Write { offset, bytes } => length.max(offset + bytes.len()),
                    FileChange::Truncate(max_length) => length.min(*max_length),
                });
        Ok(length as u64)
    }

    fn sync_data(&mut self) -> io::Result<()> {
        self.state.lock().sync_inode(self.inode)
    }
}
