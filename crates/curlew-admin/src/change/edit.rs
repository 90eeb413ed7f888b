//! The routine changes of a specification. Applying one again changes nothing.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use curlew_table::{OriginId, Prefix};
use curlew_types::{
    Cluster, FileChange, Hash, Labels, NodePublicKeys, OperatorId, OperatorInfo, OriginInfo,
    PrefixLengths,
};
use serde::Serialize;
use toml_edit::{Array, ArrayOfTables, DocumentMut, Item, Table, Value, value};

use crate::assemble::read_public_file;
use crate::keys::OperatorPublicFile;

/// The fields of an `[[operators]]` section.
#[derive(Clone, Debug, Serialize)]
pub struct OperatorSection {
    pub name: String,
    pub public_key_file: PathBuf,
    pub scopes: Vec<Prefix>,
    pub max_updates_per_second: Option<u32>,
    pub ipv4_prefix_lengths: Option<PrefixLengths>,
    pub ipv6_prefix_lengths: Option<PrefixLengths>,
    pub next_hop_scopes: Option<Vec<Prefix>>,
    pub may_drain_next_hops: Option<bool>,
}

/// The fields of an `[[origins]]` section.
#[derive(Clone, Debug, Serialize)]
pub struct OriginSection {
    pub name: String,
    pub distance: u32,
    pub lease_s: Option<u32>,
    /// By name.
    pub operators: Vec<String>,
    pub region: Option<String>,
    pub relay_selector: Option<Labels>,
}

/// The fields of a `[[nodes]]` section. `None` keeps the value of the section that it replaces.
#[derive(Clone, Debug, Serialize)]
pub struct NodeSection {
    pub name: String,
    pub region: Option<String>,
    pub peer_address: Option<SocketAddr>,
    pub api_address: Option<SocketAddr>,
    pub public_key_file: PathBuf,
}

/// Paths are relative to the working directory.
#[derive(Clone, Debug)]
pub enum SpecificationEdit {
    AddOperator(OperatorSection),
    /// By name or id.
    RevokeOperator(String),
    RevokeCredentials(Vec<Hash>),
    AddOrigin(OriginSection),
    RemoveOrigin(String),
    AddNode(NodeSection),
    RemoveNode(String),
    /// With an equal name, this rotates the node's keys.
    ReplaceNode {
        name: String,
        section: NodeSection,
    },
    SetMaxEntryCount(u64),
}

/// The differences from the current cluster file that an edit may cause.
#[derive(Default)]
pub(super) struct EditScope {
    field_prefixes: Vec<String>,
    revoked_credentials: Vec<Hash>,
}

impl EditScope {
    fn from_prefixes(field_prefixes: impl IntoIterator<Item = String>) -> Self {
        Self {
            field_prefixes: field_prefixes.into_iter().collect(),
            ..Self::default()
        }
    }

    fn from_operator(id: OperatorId) -> Self {
        Self::from_prefixes([format!("operators[id {id}]")])
    }

    fn from_origin(id: OriginId) -> Self {
        Self::from_prefixes([format!("origins[id {id}]"), "max_origin_id".into()])
    }

    fn from_nodes(names: &[&str]) -> Self {
        let nodes = names.iter().map(|name| format!("nodes[{name:?}]"));
        Self::from_prefixes(nodes.chain(["regions".into()]))
    }

    pub fn contains_change(&self, change: &FileChange) -> bool {
        let is_revocation = |fingerprint: &Hash| {
            change.field == "revoked_credentials" && change.next == fingerprint.to_string()
        };
        (self.field_prefixes.iter()).any(|prefix| change.field.starts_with(prefix))
            || self.revoked_credentials.iter().any(is_revocation)
    }
}

/// A specification with its comments, and the cluster that it describes.
pub(super) struct Editor<'a> {
    pub document: &'a mut DocumentMut,
    /// The base of the document's paths.
    pub directory: &'a Path,
    pub cluster: &'a Cluster,
}

impl Editor<'_> {
    pub fn apply_edit(&mut self, edit: &SpecificationEdit) -> anyhow::Result<EditScope> {
        match edit {
            SpecificationEdit::AddOperator(section) => self.add_operator(section),
            SpecificationEdit::RevokeOperator(operator) => self.revoke_operator(operator),
            SpecificationEdit::RevokeCredentials(fingerprints) => {
                self.revoke_credentials(fingerprints)
            }
            SpecificationEdit::AddOrigin(section) => {
                self.put_section("origins", &section.name, section)?;
                let new_id = self.cluster.get_file().max_origin_id.saturating_add(1);
                let id = self.cluster.find_origin_id(&section.name).unwrap_or(new_id);
                Ok(EditScope::from_origin(id))
            }
            SpecificationEdit::RemoveOrigin(name) => {
                let id = (self
                    .iter_known_origins()
                    .find(|origin| origin.name == *name))
                .with_context(|| format!("no origin has the name {name:?}"))?
                .id;
                self.remove_sections("origins", |section| has_name(section, name))?;
                Ok(EditScope::from_origin(id))
            }
            SpecificationEdit::AddNode(section) => self.add_node(section),
            SpecificationEdit::RemoveNode(name) => {
                self.check_known_node(name)?;
                self.remove_sections("nodes", |section| has_name(section, name))?;
                Ok(EditScope::from_nodes(&[name]))
            }
            SpecificationEdit::ReplaceNode { name, section } => self.replace_node(name, section),
            SpecificationEdit::SetMaxEntryCount(count) => {
                let count = i64::try_from(*count).context("max_entry_count is too large")?;
                set_value(self.document, "max_entry_count", count.into());
                Ok(EditScope::from_prefixes(["max_entry_count".into()]))
            }
        }
    }

    fn add_operator(&mut self, section: &OperatorSection) -> anyhow::Result<EditScope> {
        let public: OperatorPublicFile =
            read_public_file("--public-key-file".into(), &section.public_key_file)?;
        let (id, name) = (public.operator_id, &section.name);
        for other in self.iter_known_operators() {
            // The table names an entry's author by id, so a revoked id must not get another holder.
            ensure!(
                other.id != id || other.public_key == public.operator_key,
                "the key has id {id}, which operator {:?} has or had with another key: generate it with an unused --id",
                other.name
            );
        }
        for other in &self.cluster.get_file().operators {
            ensure!(
                (other.id == id) == (other.name == *name),
                "operator {:?} has id {}, expected a new name and a new id, or both of one operator",
                other.name,
                other.id
            );
        }
        self.put_section("operators", name, section)?;
        Ok(EditScope::from_operator(id))
    }

    fn revoke_operator(&mut self, name_or_id: &str) -> anyhow::Result<EditScope> {
        let is_match = |operator: &&OperatorInfo| {
            operator.name == name_or_id || operator.id.to_string() == name_or_id
        };
        let current = Vec::from_iter(self.cluster.get_file().operators.iter().filter(is_match));
        ensure!(
            current.len() <= 1,
            "{} operators have the name or id {name_or_id:?}, expected one",
            current.len()
        );
        let OperatorInfo { id, name, .. } = (self.iter_known_operators().find(is_match))
            .with_context(|| format!("no operator has the name or id {name_or_id:?}"))?
            .clone();
        let directory = self.directory;
        self.remove_sections("operators", |section| {
            let path = section.get("public_key_file").and_then(Item::as_str);
            read_public_file(String::new(), &directory.join(path.unwrap_or_default()))
                .is_ok_and(|public: OperatorPublicFile| public.operator_id == id)
        })?;
        for origin in self.get_sections("origins")?.iter_mut() {
            if let Some(operators) = origin.get_mut("operators").and_then(Item::as_array_mut) {
                operators.retain(|other| {
                    other.as_str() != Some(&name) && other.as_integer() != Some(id.into())
                });
            }
        }
        let mut scope = EditScope::from_operator(id);
        let origins = (self.iter_known_origins()).filter(|origin| origin.operators.contains(&id));
        (scope.field_prefixes)
            .extend(origins.map(|origin| format!("origins[id {}].operators", origin.id)));
        Ok(scope)
    }

    fn revoke_credentials(&mut self, fingerprints: &[Hash]) -> anyhow::Result<EditScope> {
        let revoked = (self.document.entry("revoked_credentials"))
            .or_insert(value(Array::new()))
            .as_array_mut()
            .context("revoked_credentials is no array")?;
        for text in fingerprints.iter().map(Hash::to_string) {
            if !revoked.iter().any(|other| other.as_str() == Some(&text)) {
                revoked.push(text);
            }
        }
        Ok(EditScope {
            revoked_credentials: fingerprints.to_vec(),
            ..EditScope::default()
        })
    }

    fn add_node(&mut self, section: &NodeSection) -> anyhow::Result<EditScope> {
        self.check_unused_name(section)?;
        self.put_section("nodes", &section.name, section)?;
        Ok(EditScope::from_nodes(&[&section.name]))
    }

    fn replace_node(&mut self, name: &str, section: &NodeSection) -> anyhow::Result<EditScope> {
        self.check_known_node(name)?;
        let is_rotation = name == section.name;
        if !is_rotation {
            self.check_unused_name(section)?;
        }
        let identity_key = read_node_keys(section)?.identity_key.0;
        for epoch in self.cluster.iter_epochs() {
            let holder = (epoch.find_node(&identity_key)).map(|node| &epoch.get_node(node).name);
            let is_current = self.cluster.find_node(&identity_key).is_some();
            if let Some(holder) = holder.filter(|holder| !is_current || **holder != section.name) {
                bail!(
                    "node {holder:?} has or had the keys of --public-key-file, expected new keys"
                );
            }
        }
        let fields = self.build_section(section)?;
        let sections = self.get_sections("nodes")?;
        // A rerun finds the section under its new name.
        let old = (sections.iter_mut())
            .find(|old| has_name(old, name) || has_name(old, &section.name))
            .with_context(|| format!("the specification has no node {name:?}"))?;
        copy_fields(fields, old);
        Ok(EditScope::from_nodes(&[name, &section.name]))
    }

    fn check_known_node(&self, name: &str) -> anyhow::Result<()> {
        let mut nodes = (self.cluster.iter_epochs()).flat_map(|epoch| &epoch.get_file().nodes);
        ensure!(
            nodes.any(|node| node.name == name),
            "no node has the name {name:?}"
        );
        Ok(())
    }

    fn check_unused_name(&self, section: &NodeSection) -> anyhow::Result<()> {
        let identity_key = read_node_keys(section)?.identity_key.0;
        ensure!(
            (self.cluster.get_file().nodes.iter())
                .all(|node| node.name != section.name || node.identity_key == identity_key),
            "node {:?} exists with other keys, expected a new name; rotate-node-keys gives a running node new keys",
            section.name
        );
        Ok(())
    }

    /// Newest epoch first.
    fn iter_known_operators(&self) -> impl Iterator<Item = &OperatorInfo> {
        (self.cluster.iter_epochs()).flat_map(|epoch| &epoch.get_file().operators)
    }

    /// Newest epoch first.
    fn iter_known_origins(&self) -> impl Iterator<Item = &OriginInfo> {
        (self.cluster.iter_epochs()).flat_map(|epoch| &epoch.get_file().origins)
    }

    /// Also converts an array of inline tables.
    fn get_sections(&mut self, key: &str) -> anyhow::Result<&mut ArrayOfTables> {
        let item = self.document.entry(key).or_insert(Item::None);
        let is_empty = item.is_none() || item.as_array().is_some_and(Array::is_empty);
        let sections = match std::mem::take(item).into_array_of_tables() {
            _ if is_empty => ArrayOfTables::new(),
            Ok(sections) => sections,
            Err(_) => bail!("{key} is no array of tables"),
        };
        Ok(item
            .or_insert(sections.into())
            .as_array_of_tables_mut()
            .expect("it was just set"))
    }

    fn remove_sections(
        &mut self,
        key: &str,
        is_removed: impl Fn(&Table) -> bool,
    ) -> anyhow::Result<()> {
        self.get_sections(key)?
            .retain(|section| !is_removed(section));
        Ok(())
    }

    /// Adds `section`, or sets its fields in the one that has `name`.
    fn put_section(
        &mut self,
        key: &str,
        name: &str,
        section: &impl Serialize,
    ) -> anyhow::Result<()> {
        let fields = self.build_section(section)?;
        let sections = self.get_sections(key)?;
        let old = sections.iter_mut().find(|old| has_name(old, name));
        match old {
            Some(old) => copy_fields(fields, old),
            None => sections.push(fields),
        }
        Ok(())
    }

    /// Makes `public_key_file` relative to the specification, or absolute if it is outside its directory.
    fn build_section(&self, section: &impl Serialize) -> anyhow::Result<Table> {
        let mut fields = toml_edit::ser::to_document(section)?.into_table();
        let Some(path) = fields.get("public_key_file").and_then(Item::as_str) else {
            return Ok(fields);
        };
        let (path, directory) = (
            std::path::absolute(path)?,
            std::path::absolute(self.directory)?,
        );
        let relative = path.strip_prefix(directory).unwrap_or(&path);
        fields["public_key_file"] = value(relative.to_str().context("a path is not UTF-8")?);
        Ok(fields)
    }
}

fn read_node_keys(section: &NodeSection) -> anyhow::Result<NodePublicKeys> {
    read_public_file("--public-key-file".into(), &section.public_key_file)
}

fn has_name(section: &Table, name: &str) -> bool {
    section.get("name").and_then(Item::as_str) == Some(name)
}

fn copy_fields(source: Table, destination: &mut Table) {
    for (key, item) in source {
        if let Ok(value) = item.into_value() {
            set_value(destination, &key, value);
        }
    }
}

/// Keeps the comment after the old value.
fn set_value(table: &mut Table, key: &str, mut value: Value) {
    if let Some(old) = table.get(key).and_then(Item::as_value) {
        *value.decor_mut() = old.decor().clone();
    }
    table[key] = value.into();
}
