//! State that is either declared, or named by the solver at its own safe points.

use hashferry::{Declared, Error, Part, Result, World};

pub(crate) enum Kept<P> {
    Declared(Declared<P>),
    ByTheSolver(Box<P>),
}

fn not_for_declared(kind: &str) -> Error {
    Error::Usage(format!("a declared {kind} is saved and restored for you; this call takes one from hf_{kind}_new"))
}

impl<P: Part> Kept<P> {
    /// It is declared if it has a name.
    pub fn new(world: &mut World, name: Option<&str>, part: P) -> Result<Self> {
        match name {
            Some(name) => Declared::new(world, name, part).map(Self::Declared),
            None => Ok(Self::ByTheSolver(Box::new(part))),
        }
    }

    /// `kind` is for the message, such as "shelf".
    pub fn undeclared(&self, kind: &str) -> Result<&P> {
        if let Self::ByTheSolver(part) = self { Ok(part) } else { Err(not_for_declared(kind)) }
    }

    pub fn undeclared_mut(&mut self, kind: &str) -> Result<&mut P> {
        if let Self::ByTheSolver(part) = self { Ok(part) } else { Err(not_for_declared(kind)) }
    }

    pub fn look<T>(&self, look: impl FnOnce(&P) -> Result<T>) -> Result<T> {
        match self {
            Self::Declared(part) => look(&*part.try_read()?),
            Self::ByTheSolver(part) => look(part),
        }
    }

    pub fn change<T>(&mut self, change: impl FnOnce(&mut P) -> Result<T>) -> Result<T> {
        match self {
            Self::Declared(part) => change(&mut *part.try_write()?),
            Self::ByTheSolver(part) => change(part),
        }
    }
}
