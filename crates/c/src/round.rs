//! Rounds, and values that follow their routes.

use std::ffi::{c_char, c_int, c_void};
use std::ptr;
use std::sync::Arc;

use hashferry::{Arrivals, Buffer, Combine, Error, Records, Result, RoundKind, Route, Value, World, engine};
use xxhash_rust::xxh3::xxh3_64;

use crate::foreign::{array, array_mut, free, one, one_mut, optional_text, out_handle, present};
use crate::limits::{MAX_WIDTH_BYTES, SPARE_PER_COPIED};
use crate::status::{guard, hf_status, require, returned};
use crate::value::{elements, hf_type, with_type};
use crate::world::{State, enter, hf_world};

/// How records differ. All ranks use the same form in a round, and the same width.
pub type hf_form = u32;
/// Each has `width` bytes.
pub const HF_FIXED: hf_form = 0;
/// Each has `width` bytes, and a number in `marks` that travels beside it.
pub const HF_TAGGED: hf_form = 1;
/// Each has its own length in bytes, in `marks`.
pub const HF_RAGGED: hf_form = 2;

/// The records that one rank sends in a round. Each goes to the owner of its hash.
#[repr(C)]
pub struct hf_records {
    /// How many.
    pub count: usize,
    /// One for each.
    pub hashes: *const u32,
    /// The records, back to back.
    pub data: *const c_void,
    /// The bytes of one, unless they are ragged.
    pub width: usize,
    /// `HF_FIXED`, `HF_TAGGED` or `HF_RAGGED`.
    pub form: hf_form,
    /// One for each, unless they are fixed.
    pub marks: *const u32,
    /// The name of their type, such as "uint64_t" or "struct walker". Ranks that differ in it get an error.
    /// Under `--commit-every`, a journal holds the round only if it is a number's, or starts with "dense ", which says
    /// that the type has no padding.
    pub r#type: *const c_char,
}

impl hf_records {
    unsafe fn read<'a>(&self) -> Result<Records<'a>> {
        let Self { count, width, form, .. } = *self;
        require!(form <= HF_RAGGED, "{form} is not an hf_form");
        require!(count <= u32::MAX as usize, "a rank sends at most {} records in a round", u32::MAX);
        require!(width <= MAX_WIDTH_BYTES, "a record has at most {MAX_WIDTH_BYTES} bytes, not {width}");
        let hashes = array(self.hashes, count, "hashes")?;
        let marks = self.marks()?;
        let data = |bytes| array(self.data.cast::<u8>(), bytes, "data");
        Ok(match form {
            HF_FIXED => Records::fixed(hashes, data(count * width)?, width),
            HF_TAGGED => Records::tagged(hashes, data(count * width)?, width, marks),
            _ => Records::ragged(hashes, data(marks.iter().map(|&length| length as usize).sum())?, marks),
        })
    }

    /// The bytes of the hashes, the marks and the data. The records must have been read without an error.
    unsafe fn bytes<'a>(&self) -> Result<[&'a [u8]; 3]> {
        let marks = self.marks()?;
        let ragged_bytes = || marks.iter().map(|&length| length as usize).sum();
        let data_bytes = if self.form == HF_RAGGED { ragged_bytes() } else { self.count * self.width };
        Ok([
            array(self.hashes.cast(), self.count * size_of::<u32>(), "hashes")?,
            array(self.marks.cast(), size_of_val(marks), "marks")?,
            array(self.data.cast(), data_bytes, "data")?,
        ])
    }

    /// The same records in `room`.
    unsafe fn copy_to(&self, room: &mut Buffer<u32>) -> Result<Self> {
        let parts = self.bytes()?;
        room.set_len(parts.iter().map(|part| part.len().div_ceil(size_of::<u32>())).sum())?;
        let mut next = room.as_mut_ptr().cast::<u8>();
        let [hashes, marks, data] = parts.map(|part| {
            let start = next;
            start.copy_from_nonoverlapping(part.as_ptr(), part.len());
            next = start.add(part.len());
            start
        });
        Ok(Self { hashes: hashes.cast(), data: data.cast(), marks: marks.cast(), ..*self })
    }

    unsafe fn marks<'a>(&self) -> Result<&'a [u32]> {
        array(self.marks, if self.form == HF_FIXED { 0 } else { self.count }, "marks")
    }
}

/// Takes a bounded share of the records that arrive, in an order that depends only on the job and P. `data` is
/// aligned for any type. `marks` is NULL for fixed records.
pub type hf_receive =
    Option<unsafe extern "C" fn(context: *mut c_void, count: usize, data: *const c_void, marks: *const u32) -> c_int>;

/// The ways that a round's records took. Values follow them with no keys.
pub struct hf_route {
    pub(crate) route: Route,
    /// Those that `hf_keys_send` gave out with it.
    pub(crate) _slots: Option<Arc<Buffer<u32>>>,
}

/// Whether a round should send a copy of its records, since `receive` may overwrite those of later passes.
fn wants_copy(world: &World, kind: RoundKind, records: &Records<'_>, bytes: u64) -> bool {
    let admission = engine::admission(world);
    match kind {
        // What `declare` predicts has room for a whole shift round, and for no copy of an open one.
        RoundKind::Shift(_) => !records.fit_one_pass(),
        RoundKind::Open(_) => {
            let taken_bytes = admission.need_bytes().max(world.budget().used_bytes());
            bytes <= admission.room_bytes().saturating_sub(taken_bytes) / SPARE_PER_COPIED
        }
    }
}

/// Whether a type's name says that it has no padding. Padding need not repeat, so no journal may depend on it.
fn is_dense(type_name: &str) -> bool {
    let is_number = |word: &str| {
        let stem = word.trim_end_matches("_t").trim_end_matches(|letter: char| letter.is_ascii_digit());
        ["char", "short", "int", "long", "signed", "unsigned", "float", "double", "size_t"].contains(&word)
            || stem != word && ["int", "uint", "i", "u", "f"].contains(&stem)
    };
    type_name.starts_with("dense ") || type_name.split(' ').all(is_number) && type_name != "long double"
}

unsafe fn run_round(
    state: &mut State,
    kind: RoundKind,
    records: *const hf_records,
    (receive, context): (hf_receive, *mut c_void),
    route: *mut *mut hf_route,
) -> Result<()> {
    let wanted = (!route.is_null()).then(|| out_handle(route, "route")).transpose()?;
    let (given, receive) = (hf_records { ..*one(records, "records")? }, present(receive, "receive")?);
    let _readable = state.world.keep_readable(&[given.hashes.addr(), given.data.addr(), given.marks.addr()]);
    let (type_name, records) = (optional_text(given.r#type).unwrap_or_default(), given.read()?);
    require!(!type_name.is_empty(), "an hf_records must name its `type`; see \"Porting a solver\" in CHANGELOG.md");
    let bytes = given.bytes()?.iter().map(|part| part.len() as u64).sum();
    let mut room = Buffer::named(state.world.budget(), "a copy of a round's records");
    let digests = || given.bytes().map(|parts| parts.map(xxh3_64));
    let (records, digests_before) = match wants_copy(&state.world, kind, &records, bytes) {
        true => (given.copy_to(&mut room)?.read()?, None),
        false => (records, matches!(kind, RoundKind::Open(_)).then(digests).transpose()?),
    };
    let route = state.exchange(|world| {
        world.expect_alike(type_name.to_bytes());
        if !type_name.to_str().is_ok_and(is_dense) {
            world.skip_journal();
        }
        let route = world.round(kind, records, |arrivals: Arrivals<'_>| {
            let marks = if arrivals.tags().is_empty() { ptr::null() } else { arrivals.tags().as_ptr() };
            returned(receive(context, arrivals.len(), arrivals.elements::<u8>().as_ptr().cast(), marks), "receive")
        })?;
        if digests_before.is_some() && !route.was_sent_at_once() && digests_before != Some(digests()?) {
            return Err(Error::Budget(format!(
                "out of budget: `receive` has changed the records that its round was sending, and a copy of those needs \
                 {} bytes to spare; run the same command with a larger --memory, or receive into another array",
                bytes * SPARE_PER_COPIED
            )));
        }
        Ok(route)
    })?;
    if let Some(wanted) = wanted {
        *wanted = Box::into_raw(Box::new(hf_route { route, _slots: None }));
    }
    Ok(())
}

/// Sends records to their owners, whoever those are. Collective. `route` may be NULL if none is wanted.
///
/// With `combine`, equal records become one at each hop, and the values that follow them are added. The owner of a
/// hot key then gets a few records, not one from every sender.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_open_round(
    world: *mut hf_world,
    records: *const hf_records,
    combine: bool,
    receive: hf_receive,
    context: *mut c_void,
    route: *mut *mut hf_route,
) -> hf_status {
    let combine = if combine { Combine::Equal } else { Combine::No };
    enter(world, |state| run_round(state, RoundKind::Open(combine), records, (receive, context), route))
}

/// Sends records whose hashes are hashes of this rank XOR `shift`. Collective, but a rank waits only for its few
/// partners: one if P is a power of two.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_shift_round(
    world: *mut hf_world,
    records: *const hf_records,
    shift: u32,
    receive: hf_receive,
    context: *mut c_void,
    route: *mut *mut hf_route,
) -> hf_status {
    enter(world, |state| run_round(state, RoundKind::Shift(shift), records, (receive, context), route))
}

/// The records that this rank sent. 0 if `route` is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_route_sent(route: *const hf_route) -> usize {
    route.as_ref().map_or(0, |route| route.route.sent())
}

/// The records that arrived here. 0 if `route` is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_route_arrived(route: *const hf_route) -> usize {
    route.as_ref().map_or(0, |route| route.route.arrived())
}

/// Frees a route, or NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_route_free(route: *mut hf_route) {
    free(route);
}

type Move<V> = fn(&mut World, &Route, usize, &[V], &mut Buffer<V>) -> Result<()>;

/// One end of a move: its argument's name, its values, and how many the caller has and the route needs.
struct End(&'static str, *const c_void, usize, usize);

unsafe fn move_values<V: Value>(
    state: &mut State,
    route: &Route,
    width: usize,
    ends: [End; 2],
    how: Move<V>,
) -> Result<()> {
    for End(name, values, given, needed) in &ends {
        require!(given == needed, "`{name}` has {given} values, and the route needs {needed}");
        array(values.cast::<V>(), elements::<V>(*given, width)?, name)?;
    }
    let [End(name, from, count, _), End(to_name, to, ..)] = ends;
    // Bytes may be those of a struct, whose padding need not repeat.
    if size_of::<V>() == 1 && width > 1 {
        state.idle()?.skip_journal();
    }
    let mut moved = Buffer::new(state.world.budget());
    state.exchange(|world| how(world, route, width, array(from.cast(), count * width, name)?, &mut moved))?;
    // Copying only now lets the two arrays overlap.
    array_mut(to.cast::<V>().cast_mut(), moved.len(), to_name)?.copy_from_slice(&moved);
    Ok(())
}

/// Sends a value for each record that this rank sent, and fills in one for each that arrived here. Collective.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_forward(
    world: *mut hf_world,
    route: *const hf_route,
    r#type: hf_type,
    width: usize,
    sent: *const c_void,
    sent_count: usize,
    arrived: *mut c_void,
    arrived_count: usize,
) -> hf_status {
    enter(world, |state| {
        let hf_route { route, .. } = one(route, "route")?;
        let ends =
            [End("sent", sent, sent_count, route.sent()), End("arrived", arrived, arrived_count, route.arrived())];
        with_type!(r#type, V => move_values::<V>(state, route, width, ends, World::forward))
    })
}

/// Replies with a value to each record that arrived here, and fills in the answer to each that was sent. Collective.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_backward(
    world: *mut hf_world,
    route: *const hf_route,
    r#type: hf_type,
    width: usize,
    replies: *const c_void,
    reply_count: usize,
    answers: *mut c_void,
    answer_count: usize,
) -> hf_status {
    enter(world, |state| {
        let hf_route { route, .. } = one(route, "route")?;
        let ends = [
            End("replies", replies, reply_count, route.arrived()),
            End("answers", answers, answer_count, route.sent()),
        ];
        with_type!(r#type, V => move_values::<V>(state, route, width, ends, World::backward))
    })
}

/// Narrows a route to the entries whose flags are not zero. Collective. There is a flag for each record that was
/// sent and each that arrived, and the two ends of an entry must agree.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_route_keep(
    world: *mut hf_world,
    route: *mut hf_route,
    sent_flags: *const u8,
    sent_count: usize,
    arrived_flags: *const u8,
    arrived_count: usize,
) -> hf_status {
    enter(world, |state| {
        let hf_route { route, .. } = one_mut(route, "route")?;
        let (sent, arrived) = (route.sent(), route.arrived());
        require!((sent_count, arrived_count) == (sent, arrived), "the route needs {sent} and {arrived} flags");
        let flags = (array(sent_flags, sent, "sent_flags")?, array(arrived_flags, arrived, "arrived_flags")?);
        *route = state.exchange(|world| world.keep(route, flags.0, flags.1))?;
        Ok(())
    })
}

/// Adds another route's entries after this one's, so that one layer can hold both. All ranks must do the same.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_route_append(route: *mut hf_route, other: *const hf_route) -> hf_status {
    guard(|| {
        require!(route.is_null() || !ptr::eq(route, other), "a route cannot be appended to itself");
        one_mut(route, "route")?.route.append(&one(other, "other")?.route)
    })
}

/// Makes open rounds cross a grid of ranks, with at most so many ways out of a hop, from 2 to 32. Collective. Without
/// it the library chooses, which is faster beyond 64 processes. It changes the order of arrival, so a commit keeps it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_set_radix(world: *mut hf_world, radix: u32) -> hf_status {
    enter(world, |state| state.idle()?.set_radix(radix))
}
