//! A disk in memory that guarantees only what `fsync` guarantees.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use curlew_storage::{Disk, DiskFile};
use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The unit of a torn write. It is smaller than a frame header, so headers tear too.
const SECTOR_BYTES: usize = 16;

#[derive(Clone)]
enum FileChange {
    Write { offset: usize, bytes: Vec<u8> },
    SetLength(usize),
}

impl FileChange {
    fn apply_to(&self, contents: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => {
                contents.resize(contents.len().max(offset + bytes.len()), 0);
                contents[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
            Self::SetLength(length) => contents.resize(*length, 0),
        }
    }
}

/// What happens once the countdown of operations has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// Every operation fails, as if the process had been killed.
    Permanent,
    /// One operation fails.
    Transient,
    /// A write fails unless its space is allocated, or has been freed since.
    Full,
}

#[derive(Clone, Default)]
struct Inode {
    durable: Vec<u8>,
    unsynced: Vec<FileChange>,
    reserved_length: usize,
}

impl Inode {
    fn apply_change(&mut self, change: FileChange) {
        change.apply_to(&mut self.durable);
    }

    fn read_cached(&self) -> Vec<u8> {
        let mut contents = self.durable.clone();
        (self.unsynced.iter()).for_each(|change| change.apply_to(&mut contents));
        contents
    }

    fn get_length(&self) -> usize {
        (self.unsynced.iter()).fold(self.durable.len(), |length, change| match change {
            FileChange::Write { offset, bytes } => length.max(offset + bytes.len()),
            FileChange::SetLength(length) => *length,
        })
    }

    fn get_allocated_length(&self) -> usize {
        self.get_length().max(self.reserved_length)
    }

    /// Each unsynced sector is written, lost or garbled, independently of the others.
    fn tear_unsynced(&mut self, has_atomic_writes: bool, rng: &mut impl Rng) {
        let survival_probability = [0.0, 0.5, 0.95, 1.0][rng.random_range(0..4)];
        for change in std::mem::take(&mut self.unsynced) {
            let (FileChange::Write { offset, bytes }, false) = (&change, has_atomic_writes) else {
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
    directory: PathBuf,
    has_atomic_writes: bool,
    /// A failure, and the number of operations that precede it.
    countdown: Option<(Failure, usize)>,
    /// The limit on allocated bytes.
    capacity: Option<usize>,
    has_countdown_ended: bool,
}

impl State {
    fn count_operation(&mut self) -> io::Result<()> {
        let failure = match &mut self.countdown {
            None => return Ok(()),
            Some((failure, 0)) => *failure,
            Some((_, count)) => {
                *count -= 1;
                return Ok(());
            }
        };
        self.has_countdown_ended = true;
        self.countdown.take_if(|_| failure != Failure::Permanent);
        if failure == Failure::Full {
            self.capacity = Some(self.count_allocated_bytes());
            return Ok(());
        }
        Err(io::ErrorKind::StorageFull.into())
    }

    fn count_allocated_bytes(&self) -> usize {
        (self
            .names
            .values()
            .map(|inode| self.inodes[*inode].get_allocated_length()))
        .sum()
    }

    /// Returns the length up to which the file `inode` can grow.
    fn get_max_length(&self, inode: usize) -> usize {
        self.capacity.map_or(usize::MAX, |capacity| {
            self.inodes[inode].get_allocated_length()
                + capacity.saturating_sub(self.count_allocated_bytes())
        })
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
        self.count_operation().inspect_err(|_| {
            self.inodes[inode].tear_unsynced(self.has_atomic_writes, &mut self.rng)
        })?;
        let inode = &mut self.inodes[inode];
        std::mem::take(&mut inode.unsynced)
            .into_iter()
            .for_each(|change| inode.apply_change(change));
        Ok(())
    }
}

/// Calls `run_test` for each failure at each operation, with `seed_count` disks each. It passes a new
/// disk, and the function that starts the countdown. A run that ends before its failure is the last.
pub fn inject_each_failure(seed_count: u64, run_test: impl Fn(&Arc<SimulatedDisk>, &dyn Fn())) {
    for failure in [Failure::Permanent, Failure::Transient, Failure::Full] {
        for operation_count in 0.. {
            let mut has_failed = false;
            for seed in 0..seed_count {
                println!("{failure:?} after {operation_count} operations, seed {seed}");
                let disk = SimulatedDisk::new(seed << 32 | operation_count as u64);
                run_test(&disk, &|| disk.schedule_failure(failure, operation_count));
                has_failed |= disk.0.lock().has_countdown_ended;
            }
            if !has_failed {
                assert!(operation_count > 0, "the test has started no countdown");
                break;
            }
        }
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
            directory: PathBuf::new(),
            has_atomic_writes: false,
            countdown: None,
            capacity: None,
            has_countdown_ended: false,
        })
    }

    fn from_state(state: State) -> Arc<Self> {
        Arc::new(Self(Arc::new(Mutex::new(state))))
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
        let mut state = self.0.lock();
        state.countdown = operation_count.map(|count| (Failure::Permanent, count));
        state.capacity = None;
    }

    /// Lets `operation_count` operations succeed before `failure`.
    pub fn schedule_failure(&self, failure: Failure, operation_count: usize) {
        self.0.lock().countdown = Some((failure, operation_count));
    }

    /// Sets the real directory in which a store keeps the files that it does not access through [`Disk`].
    pub fn set_directory(&self, directory: &Path) {
        self.0.lock().directory = directory.to_owned();
    }

    /// From now on no write is torn, as on a real disk if each lies inside one sector.
    pub fn make_writes_atomic(&self) {
        self.0.lock().has_atomic_writes = true;
    }

    /// Keeps a random subset of the unsynced sectors and directory changes.
    pub fn lose_power(&self) {
        let state = &mut *self.0.lock();
        for inode in state
            .inodes
            .iter_mut()
            .filter(|inode| !inode.unsynced.is_empty())
        {
            inode.tear_unsynced(state.has_atomic_writes, &mut state.rng);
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

    fn build_file(&self, name: &str, inode: usize) -> Box<dyn DiskFile> {
        let (state, name) = (self.0.clone(), name.to_owned());
        Box::new(SimulatedFile { state, name, inode })
    }

    fn move_name(&self, from: &str, to: Option<&str>) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        let inode = state.find_inode(from)?;
        state.change_name(inode, Some(from), to);
        Ok(())
    }
}

impl Disk for SimulatedDisk {
    fn get_path(&self, name: &str) -> PathBuf {
        self.0.lock().directory.join(name)
    }

    fn create_directory(&self) -> io::Result<()> {
        self.begin_operation().map(drop)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.begin_operation()?.names.keys().cloned().collect())
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        let state = self.begin_operation()?;
        Ok(state.inodes[state.find_inode(name)?].read_cached())
    }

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
        state.inodes[inode].unsynced.push(FileChange::SetLength(0));
        Ok(self.build_file(name, inode))
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let inode = self.begin_operation()?.find_inode(name)?;
        Ok(self.build_file(name, inode))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.move_name(from, Some(to))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        match self.move_name(name, None) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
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
    name: String,
    inode: usize,
}

impl DiskFile for SimulatedFile {
    fn read_start(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut state = self.state.lock();
        state.count_operation()?;
        io::Read::read(&mut &state.inodes[self.inode].read_cached()[..], buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut state, offset) = (self.state.lock(), offset as usize);
        let mut result = state.count_operation();
        // A write that fails, or whose process is killed, leaves any prefix in the page cache.
        let mut length = if result.is_ok() || state.rng.random() {
            bytes.len()
        } else {
            state.rng.random_range(0..=bytes.len())
        };
        let max_length = state.get_max_length(self.inode).saturating_sub(offset);
        if length > max_length {
            (length, result) = (max_length, Err(io::ErrorKind::StorageFull.into()));
        }
        if length == bytes.len() || !state.has_atomic_writes {
            let bytes = bytes[..length].to_vec();
            (state.inodes[self.inode].unsynced).push(FileChange::Write { offset, bytes });
        }
        result
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut state = self.state.lock();
        state.count_operation()?;
        let inode = &mut state.inodes[self.inode];
        inode.unsynced.push(FileChange::SetLength(length as usize));
        inode.reserved_length = 0;
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.state.lock().inodes[self.inode].get_length() as u64)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.state.lock().sync_inode(self.inode)
    }

    fn is_linked(&self) -> bool {
        self.state.lock().names.get(&self.name) == Some(&self.inode)
    }

    fn reserve_space(&self, max_bytes: u64) -> io::Result<()> {
        let mut state = self.state.lock();
        state.count_operation()?;
        let length = state.inodes[self.inode].get_length() + max_bytes as usize;
        state.inodes[self.inode].reserved_length = length.min(state.get_max_length(self.inode));
        Ok(())
    }
}
