//! Whole tables: a [`Follower`] that obeys and raises the client's minimum height.

use curlew_types::{Adoption, Labels, SelectedTable, View};
use tokio::sync::watch;

use super::Client;
use super::minimum_read_height::Durability;
use crate::follower::{Follower, FollowerConfig, FollowerStatus};
use crate::{Connector, Result};

/// A verified copy of the table that follows the cluster until it is dropped.
pub struct ViewWatch {
    client: Client,
    follower: Follower,
    view: View,
}

impl Connector {
    /// Like [`Client::watch_views`], without a `state_directory` and its minimum height.
    pub async fn watch_views(&self) -> Result<ViewWatch> {
        self.build_stateless_client().watch_views().await
    }
}

impl Client {
    /// Returns the routes of `view` that a reader of this client's region with `labels` selects.
    pub fn select_routes(&self, view: &View, labels: Labels) -> SelectedTable {
        SelectedTable::from_view(view, self.get_cluster(), &self.build_reader_profile(labels))
    }

    /// Downloads and verifies a recent view.
    pub async fn read_view(&self) -> Result<View> {
        Ok(self.watch_views().await?.view)
    }

    /// Like [`Self::read_view`], but keeps following later views.
    pub async fn watch_views(&self) -> Result<ViewWatch> {
        let start = self.read_certificate().await?;
        let mut config = FollowerConfig::new(self.get_connector().clone());
        config.minimum_height = start.certificate.get_height();
        config.first_node = Some(start.node);
        let mut follower = Follower::start(config, None);
        let view = self.receive_adoption(&mut follower).await?.view;
        Ok(ViewWatch {
            client: self.clone(),
            follower,
            view,
        })
    }

    /// Follows the views above the stored `view`, even those below the client's minimum height.
    pub fn resume_views(&self, view: View) -> ViewWatch {
        let config = FollowerConfig::new(self.get_connector().clone());
        ViewWatch {
            client: self.clone(),
            follower: Follower::start(config, Some(view.clone())),
            view,
        }
    }

    async fn receive_adoption(&self, follower: &mut Follower) -> Result<Adoption> {
        let adoption = follower.receive_adoption().await?;
        self.0
            .minimum_read_height
            .raise_height(adoption.view.get_height(), Durability::Synced)
            .await?;
        Ok(adoption)
    }
}

impl ViewWatch {
    pub fn get_view(&self) -> &View {
        &self.view
    }

    pub fn watch_status(&self) -> watch::Receiver<FollowerStatus> {
        self.follower.watch_status()
    }

    /// Waits until [`Self::get_view`] has a greater height. After [`crate::Error::Unavailable`] the
    /// watch keeps looking for a node, so the caller may wait again.
    pub async fn wait_for_view(&mut self) -> Result<()> {
        self.receive_adoption().await.map(drop)
    }

    /// Like [`Self::wait_for_view`], and returns the view with its change.
    pub async fn receive_adoption(&mut self) -> Result<Adoption> {
        let adoption = self.client.receive_adoption(&mut self.follower).await?;
        self.view = adoption.view.clone();
        Ok(adoption)
    }
}
