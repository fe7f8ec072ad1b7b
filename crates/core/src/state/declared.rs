//! The handle through which a step opens a part.

use std::mem::take;
use std::ops::Deref;
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard, TryLockError, TryLockResult};

use super::Part;
use super::gate::{Access, Role};
use super::part::add_part;
use crate::error::require;
use crate::memory::{Buffer, Plain};
use crate::{Error, Result, World};

/// A part that is saved after every step, for as long as a clone of this lives.
///
/// It opens only within a [step](World::steps) that starts no section, and a borrow must end with that step. Borrows
/// are checked as the program runs, like a `RefCell`'s.
pub struct Declared<P>(pub(super) Arc<Held<P>>);

impl<P> Clone for Declared<P> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<P: Part> Declared<P> {
    /// Declares a part, which a resumed job replaces with the saved one. All ranks must call it.
    pub fn new(world: &mut World, name: &str, part: P) -> Result<Self> {
        Self::with_role(world, name, part, Role::Other)
    }

    pub(super) fn with_role(world: &mut World, name: &str, part: P, role: Role) -> Result<Self> {
        let access = Access::new(name, part.form(), world.state.gate.clone(), role, world.state.place.depth());
        let (type_name, fields) = (take(&mut world.state.next_type), take(&mut world.state.next_definition));
        let held = Held::new(Access { type_name, fields, ..access }, part);
        add_part(world, held.clone()).map(|()| Self(held))
    }
}

impl<P> Declared<P> {
    /// Borrows it.
    ///
    /// # Panics
    /// Where [`try_read`](Self::try_read) fails. The job then ends with that error.
    #[track_caller]
    pub fn read(&self) -> RwLockReadGuard<'_, P> {
        self.expect(self.try_read())
    }

    /// Borrows it for writing.
    ///
    /// # Panics
    /// Where [`try_write`](Self::try_write) fails. The job then ends with that error.
    #[track_caller]
    pub fn write(&self) -> RwLockWriteGuard<'_, P> {
        self.expect(self.try_write())
    }

    /// Borrows it. That fails outside a step, and while it is borrowed for writing.
    pub fn try_read(&self) -> Result<RwLockReadGuard<'_, P>> {
        self.0.access.open_to_read().and_then(|()| self.0.read())
    }

    /// Borrows it for writing. That fails outside a step, while it is borrowed, and while it
    /// [is read-only](Self::is_read_only).
    pub fn try_write(&self) -> Result<RwLockWriteGuard<'_, P>> {
        self.0.access.open_to_write().and_then(|()| self.0.write())
    }

    /// For C, whose one pointer serves to read and to write: a borrow that threads can share, and that counts as a write
    /// wherever one is allowed.
    #[doc(hidden)]
    #[inline]
    pub fn try_share(&self) -> Result<RwLockReadGuard<'_, P>> {
        self.0.access.open_to_either().and_then(|()| self.0.read())
    }

    /// Whether the step under way may only read it, as in a [`build`](World::build).
    pub fn is_read_only(&self) -> bool {
        self.0.access.is_read_only()
    }

    /// Whether commits hold it. They hold no scratch column.
    pub fn is_saved(&self) -> bool {
        !self.0.access.is_scratch()
    }

    /// A bare panic would be taken for a crash, and the job restarted.
    #[track_caller]
    pub(super) fn expect<T>(&self, outcome: Result<T>) -> T {
        match outcome {
            Ok(value) => value,
            Err(error) => panic!("{}", self.0.access.gate.end_job(error)),
        }
    }
}

impl<T: Plain + Send> Declared<Buffer<T>> {
    /// For C, which may resize an array within a call that reads it. New elements are zero.
    #[doc(hidden)]
    pub fn try_resize(&self, len: usize) -> Result<()> {
        let mut values = self.try_write()?;
        if len != values.len() {
            self.0.access.gate.arguments.leave_behind(&mut values)?;
        }
        values.resize(len, T::new_zeroed())
    }
}

/// A part as the library sees it, which may borrow it at any time.
pub(super) struct Held<P: ?Sized> {
    pub access: Access,
    part: RwLock<P>,
}

impl<P> Held<P> {
    pub fn new(access: Access, part: P) -> Arc<Self> {
        Arc::new(Self { access, part: RwLock::new(part) })
    }
}

impl<P: ?Sized> Held<P> {
    pub fn read(&self) -> Result<RwLockReadGuard<'_, P>> {
        self.borrowed(self.part.try_read())
    }

    pub fn write(&self) -> Result<RwLockWriteGuard<'_, P>> {
        self.borrowed(self.part.try_write())
    }

    fn borrowed<G>(&self, attempt: TryLockResult<G>) -> Result<G> {
        match attempt {
            Ok(guard) => Ok(guard),
            Err(TryLockError::Poisoned(poisoned)) => Ok(poisoned.into_inner()),
            Err(TryLockError::WouldBlock) => Err(Error::Usage(format!("{:?} is still borrowed", self.access.name))),
        }
    }
}

/// An array for a call that has steps of its own, and opens it within those.
///
/// It is a handle to declared state, an array that follows from no state, or a closure that works one out from state.
pub trait Source<T: 'static> {
    /// Lends the elements.
    fn open(&self) -> Result<Box<dyn Deref<Target = [T]> + '_>>;
}

macro_rules! sources {
    ($([$($generics:tt)*] $type:ty: |$this:ident| $open:expr;)+) => {$(
        impl<$($generics)*> Source<T> for $type where T: 'static {
            fn open(&self) -> Result<Box<dyn Deref<Target = [T]> + '_>> {
                let $this = self;
                Ok(Box::new($open))
            }
        }
    )+};
}

sources! {
    [T] [T]: |slice| slice;
    [T] &[T]: |slice| *slice;
    [T, const N: usize] [T; N]: |array| &array[..];
    [T] Vec<T>: |vector| &vector[..];
    [T: Plain] Buffer<T>: |buffer| &buffer[..];
    [T, P: Deref<Target = [T]>] Declared<P>: |part| {
        require!(part.is_saved(), "a scratch column holds nothing of earlier steps; give the column a name");
        Lent(part.try_read()?, |part: &P| &part[..])
    };
    [T, F: Fn() -> Result<Vec<T>>] F: |work_out| work_out()?;
}

/// A borrow of a piece of a part.
pub(super) struct Lent<'a, P, T: ?Sized>(pub RwLockReadGuard<'a, P>, pub fn(&P) -> &T);

impl<P, T: ?Sized> Deref for Lent<'_, P, T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.1(&self.0)
    }
}
