//! Arrays that are declared as state.

use std::ffi::{c_char, c_void};
use std::ops::Deref;
use std::ptr;
use std::sync::{Arc, OnceLock};

use hashferry::{Buffer, Cells, Declared, Error, Plain, Replicated, Result, World};

use crate::foreign::{free, one, optional_array, out_handle, text};
use crate::keys::hf_keys;
use crate::status::{guard, hf_status};
use crate::value::{elements, hf_type, with_type};
use crate::world::{enter, hf_world};

/// A column, a variable or a rank's own array. It is charged to the budget, and saved until it is freed.
pub struct hf_array(Box<dyn AnyArray>, Loan);

/// It is taken when the solver first asks where the elements lie.
type Loan = OnceLock<Arc<()>>;

trait AnyArray {
    /// Where the elements lie, and how many there are. With a `loan`, the caller may go on to read them.
    fn span(&self, loan: Option<&Loan>) -> (*mut c_void, usize);

    fn resize(&self, _count: usize) -> Result<()> {
        Err(Error::Usage("only an array from hf_array_declare can be resized".to_owned()))
    }
}

/// A shared borrow serves any number of threads. The elements lie in pages of their own, which the caller may write.
fn span<V, P: Deref<Target = [V]>>(part: &Declared<P>, loan: Option<&Loan>) -> (*mut c_void, usize) {
    let is_lent = loan.map(|loan| loan.get_or_init(|| part.lend())).is_some();
    let values = if is_lent { part.point() } else { part.measure() };
    values.map_or((ptr::null_mut(), 0), |values| (values.as_ptr().cast_mut().cast(), values.len()))
}

impl<V: Plain> AnyArray for Declared<Cells<V>> {
    fn span(&self, loan: Option<&Loan>) -> (*mut c_void, usize) {
        span(self, loan)
    }
}

impl<V: Plain> AnyArray for Declared<Replicated<V>> {
    fn span(&self, loan: Option<&Loan>) -> (*mut c_void, usize) {
        span(self, loan)
    }
}

impl<V: Plain> AnyArray for Declared<Buffer<V>> {
    fn span(&self, loan: Option<&Loan>) -> (*mut c_void, usize) {
        span(self, loan)
    }

    fn resize(&self, count: usize) -> Result<()> {
        self.try_write()?.resize(count, V::new_zeroed())
    }
}

type Declare<'a> = Box<dyn FnOnce(&mut World) -> Result<Box<dyn AnyArray>> + 'a>;

/// `check` reads the arguments, which may be refused without harm, and returns the collective part.
unsafe fn declare<'a>(
    world: *mut hf_world,
    array: *mut *mut hf_array,
    check: impl FnOnce() -> Result<Declare<'a>>,
) -> hf_status {
    enter(world, |state| {
        let handle = out_handle(array, "array")?;
        *handle = Box::into_raw(Box::new(hf_array(state.exchange(check()?)?, Loan::new())));
        Ok(())
    })
}

fn boxed<'a, A: AnyArray + 'static>(declare: impl FnOnce(&mut World) -> Result<A> + 'a) -> Result<Declare<'a>> {
    Ok(Box::new(|world| Ok(Box::new(declare(world)?))))
}

/// Declares an array with a row of `width` elements for each key. Collective. It grows with the table, where a new key
/// gets the row `fill`, or zeros if that is NULL, and moves with it when P changes. If `name` is NULL it is never
/// saved, and suits values that last no longer than a step.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_column_declare(
    world: *mut hf_world,
    keys: *mut hf_keys,
    name: *const c_char,
    r#type: hf_type,
    width: usize,
    fill: *const c_void,
    array: *mut *mut hf_array,
) -> hf_status {
    declare(world, array, || {
        let (keys, name) = (&one(keys, "keys")?.keys, (!name.is_null()).then(|| text(name, "name")).transpose()?);
        with_type!(r#type, V => {
            let fill = optional_array(fill.cast::<V>(), elements::<V>(1, width)?, "fill")?;
            let fill = fill.map_or_else(|| vec![V::default(); width], <[V]>::to_vec);
            boxed(move |world| name.map_or_else(|| keys.scratch(&fill), |name| keys.wide_column(world, name, &fill)))
        })
    })
}

/// Declares `count` elements that start as `initial`, or as zeros if that is NULL, and never move in memory.
/// Collective. P can change only while they are the same on all ranks, and every new rank then gets them.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_variable_declare(
    world: *mut hf_world,
    name: *const c_char,
    r#type: hf_type,
    count: usize,
    initial: *const c_void,
    array: *mut *mut hf_array,
) -> hf_status {
    declare(world, array, || {
        let name = text(name, "name")?;
        with_type!(r#type, V => {
            let initial = optional_array(initial.cast::<V>(), count, "initial")?;
            boxed(move |world| {
                let mut values = Replicated::zeroed(world.budget(), count)?;
                initial.into_iter().for_each(|initial| values.copy_from_slice(initial));
                Declared::new(world, name, values)
            })
        })
    })
}

/// Declares a rank's own array, which starts empty. Collective. P can change only while it is empty.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_array_declare(
    world: *mut hf_world,
    name: *const c_char,
    r#type: hf_type,
    array: *mut *mut hf_array,
) -> hf_status {
    declare(world, array, || {
        let name = text(name, "name")?;
        with_type!(r#type, V => boxed(move |world| Declared::new(world, name, Buffer::<V>::new(world.budget()))))
    })
}

/// The elements, which may be written. They lie there until the array grows. NULL if `array` is.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_array_data(array: *mut hf_array) -> *mut c_void {
    array.as_ref().map_or(ptr::null_mut(), |array| array.0.span(Some(&array.1)).0)
}

/// The number of elements. 0 if `array` is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_array_count(array: *const hf_array) -> usize {
    array.as_ref().map_or(0, |array| array.0.span(None).1)
}

/// Sets the number of elements of a rank's own array. New ones are zero.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_array_resize(array: *mut hf_array, count: usize) -> hf_status {
    guard(|| one(array, "array")?.0.resize(count))
}

/// Frees an array, or NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_array_free(array: *mut hf_array) {
    free(array);
}
