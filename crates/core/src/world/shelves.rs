//! Making a shelf, or bringing one back.

use crate::shelf::{Shelf, Shelving, SolverShelf};
use crate::{Result, World};

impl Shelf {
    /// An empty shelf. Messages and commits know it by its `name`, such as "the plan's blocks".
    pub fn new(world: &World, name: &'static str, shelving: Shelving) -> Self {
        Self::empty(
            world.budget(),
            world.admission.shelf_disk.clone(),
            world.commits.new_shelf_stream(),
            name,
            shelving,
        )
    }

    /// Starts afresh as a new shelf, which writes to the pages of the old one. Taking them anew costs more than all its other work.
    pub fn renew(&mut self, world: &World, shelving: Shelving) {
        if self.is_empty() {
            return self.open().release();
        }
        let old = std::mem::replace(self, Self::new(world, self.name, shelving));
        self.inherit(old);
    }

    /// The shelf of this name that the last commit [holds](Self::save). It is open, whether that one was or not.
    pub fn restore(world: &mut World, name: &'static str, shelving: Shelving) -> Result<Self> {
        let (budget, disk) = (world.budget().clone(), world.admission.shelf_disk.clone());
        world.commits.restore_shelf(name, |stream| Self::empty(&budget, disk, stream, name, shelving))
    }
}

impl SolverShelf {
    /// An empty shelf for elements of the type that is so named.
    pub fn new(world: &World, element: &str) -> Self {
        Self::empty(world.budget(), world.admission.shelf_disk.clone(), world.commits.new_shelf_stream(), element)
    }
}
