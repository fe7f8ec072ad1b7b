//! Lets the members of an attempt fetch ranks and parity from a machine that it leaves out.

use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use hashferry_store::{Epoch, Inventory};

use crate::net::{Copier, Endpoint};

pub struct Lender {
    pub epoch: Epoch,
    inventory: Arc<Inventory>,
    copier: Arc<Copier>,
}

impl Lender {
    pub fn new(endpoint: Arc<Endpoint>, epoch: Epoch, inventory: Arc<Inventory>, beat: Duration) -> Self {
        // A copy that fails is reported by the member that waits for it.
        Self { epoch, inventory, copier: Copier::new(endpoint, epoch, beat, drop) }
    }

    pub fn serve_fetch(&self, to: u16, stream: TcpStream) {
        self.copier.serve_fetch(to, stream, self.inventory.clone());
    }

    pub fn serve_rebuild(&self, to: u16, stream: TcpStream) {
        self.copier.serve_rebuild(to, stream, self.inventory.clone());
    }

    /// Call it once a beat.
    pub fn beat(&self) {
        self.copier.beat();
    }
}

impl Drop for Lender {
    fn drop(&mut self) {
        self.copier.cancel();
    }
}
