//! Arrays that are declared as state.

use std::any::Any;
use std::ffi::{c_char, c_void};
use std::ops::Deref;
use std::ptr;

use hashferry::{Budget, Buffer, Declared, Error, Plain, Replicated, Result, World};

use crate::foreign::{free, one, optional_array, out, out_handle, text};
use crate::keys::hf_keys;
use crate::status::{guard, hf_status, or_exit};
use crate::value::{HF_U8, elements, hf_type, with_type};
use crate::world::{State, enter, hf_world};

/// A column, a variable or a rank's own array. It is charged to the budget, and saved until it is freed.
pub struct hf_array(Box<dyn AnyArray>);

/// Where the elements lie, and how many there are.
type Span = (*mut c_void, usize);

impl hf_array {
    pub(crate) fn part<P: 'static>(&self) -> Option<&Declared<P>> {
        (&*self.0 as &dyn Any).downcast_ref()
    }
}

trait AnyArray: Any {
    fn open(&self) -> Result<Span>;
    fn resize(&self, count: usize) -> Result<()>;
}

impl<V: Plain + Send, P: Deref<Target = [V]> + 'static> AnyArray for Declared<P> {
    /// The elements lie in pages of their own, so the pointer outlasts the borrow. A build that writes through it is
    /// refused when it ends.
    fn open(&self) -> Result<Span> {
        self.try_share().map(|values| (values.as_ptr().cast_mut().cast(), values.len()))
    }

    fn resize(&self, count: usize) -> Result<()> {
        match (self as &dyn Any).downcast_ref::<Declared<Buffer<V>>>() {
            Some(array) => array.try_resize(count),
            None => Err(Error::Usage("only an array from hf_array_declare can be resized".to_owned())),
        }
    }
}

/// The collective part of a declaration. Arguments are read before it, since they may be refused without harm.
/// `may_be_struct` is the name of a part that is saved as several bytes.
fn declare<A: AnyArray>(
    state: &mut State,
    may_be_struct: Option<&str>,
    declare: impl FnOnce(&mut World) -> Result<A>,
) -> Result<*mut hf_array> {
    let what = may_be_struct.map(|name| format!("{name:?}"));
    state.hand_type_on(what.as_ref().map(|what| what as _))?;
    let array = state.exchange(declare)?;
    // A scratch column has not used it up.
    state.world.name_next_type("");
    Ok(Box::into_raw(Box::new(hf_array(Box::new(array)))))
}

/// Declares an array with a row of `width` elements for each key. Collective. It grows with the table, where a new key
/// gets the row `fill`, or zeros if that is NULL, and moves with it when P changes. If `name` is NULL it is never
/// saved, and each step finds it filled anew.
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
    enter(world, |state| {
        let handle = out_handle(array, "array")?;
        let (keys, name) = (&one(keys, "keys")?.keys, (!name.is_null()).then(|| text(name, "name")).transpose()?);
        *handle = with_type!(r#type, V => {
            let fill = optional_array(fill.cast::<V>(), elements::<V>(1, width)?, "fill")?;
            let fill = fill.map_or_else(|| vec![V::default(); width], <[V]>::to_vec);
            declare(state, name.filter(|_| r#type == HF_U8 && width > 1), |world| {
                name.map_or_else(|| keys.scratch(&fill), |name| keys.wide_column(world, name, &fill))
            })
        })?;
        Ok(())
    })
}

enum Kind {
    Shared,
    Sum,
    Own,
}

unsafe fn declare_variable(
    world: *mut hf_world,
    name: *const c_char,
    kind: Kind,
    (element, count, initial): (hf_type, usize, *const c_void),
    array: *mut *mut hf_array,
) -> hf_status {
    enter(world, |state| {
        let handle = out_handle(array, "array")?;
        let name = text(name, "name")?;
        *handle = with_type!(element, V => {
            let initial = optional_array(initial.cast::<V>(), count, "initial")?;
            let zeroed: fn(&Budget, usize) -> Result<Replicated<V>> = match kind {
                Kind::Shared => Replicated::shared,
                Kind::Sum => Replicated::sum,
                Kind::Own => Replicated::own,
            };
            declare(state, (element == HF_U8 && count > 1).then_some(name), |world| {
                let mut values = zeroed(world.budget(), count)?;
                initial.into_iter().for_each(|initial| values.copy_from_slice(initial));
                Declared::new(world, name, values)
            })
        })?;
        Ok(())
    })
}

/// Declares `count` elements that start as `initial`, or as zeros if that is NULL. Collective. Ranks that differ in them
/// after a step get an error. After a resize, every rank has them.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_variable_shared(
    world: *mut hf_world,
    name: *const c_char,
    r#type: hf_type,
    count: usize,
    initial: *const c_void,
    array: *mut *mut hf_array,
) -> hf_status {
    declare_variable(world, name, Kind::Shared, (r#type, count, initial), array)
}

/// Like `hf_variable_shared`, for each rank's part of `count` sums. A resize keeps their totals over the ranks.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_variable_sum(
    world: *mut hf_world,
    name: *const c_char,
    r#type: hf_type,
    count: usize,
    initial: *const c_void,
    array: *mut *mut hf_array,
) -> hf_status {
    declare_variable(world, name, Kind::Sum, (r#type, count, initial), array)
}

/// Like `hf_variable_shared`, for elements that are a rank's own. P cannot change while they are declared.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_variable_own(
    world: *mut hf_world,
    name: *const c_char,
    r#type: hf_type,
    count: usize,
    initial: *const c_void,
    array: *mut *mut hf_array,
) -> hf_status {
    declare_variable(world, name, Kind::Own, (r#type, count, initial), array)
}

/// Declares a rank's own array, which starts empty. Collective. P can change only while it is empty.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_array_declare(
    world: *mut hf_world,
    name: *const c_char,
    r#type: hf_type,
    array: *mut *mut hf_array,
) -> hf_status {
    enter(world, |state| {
        let handle = out_handle(array, "array")?;
        let name = text(name, "name")?;
        *handle = with_type!(r#type, V => declare(state, (r#type == HF_U8).then_some(name), |world| {
            Declared::new(world, name, Buffer::<V>::new(world.budget()))
        }))?;
        Ok(())
    })
}

/// Gives the elements, which may be written, and their number. It is refused outside a step. The pointer is dead once
/// that step ends or the number changes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_array_open(array: *mut hf_array, data: *mut *mut c_void, count: *mut usize) -> hf_status {
    guard(|| {
        let (data, count) = (out(data, "data")?, out(count, "count")?);
        let span = one(array, "array")?.0.open()?;
        data.write(span.0);
        count.write(span.1);
        Ok(())
    })
}

/// The elements alone, or NULL if `array` is. Where `hf_array_open` is refused, this prints why and exits with 1.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_array_data(array: *mut hf_array) -> *mut c_void {
    array.as_ref().map_or(ptr::null_mut(), |array| or_exit("hf_array_data", array.0.open()).0)
}

/// Likewise their number, or 0 if `array` is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_array_count(array: *const hf_array) -> usize {
    array.as_ref().map_or(0, |array| or_exit("hf_array_count", array.0.open()).1)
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
