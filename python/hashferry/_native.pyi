"""The library over numpy arrays.

Arrays are used where they lie, so they must be C-contiguous. Their first axis counts records, keys or slots. Calls
marked *collective* must be made by all ranks, in the same order and with the same dtypes; they release the GIL.
"""

from collections.abc import Callable, Iterable, Sequence
from os import PathLike
from pathlib import Path
from types import GenericAlias, TracebackType
from typing import Any, ClassVar, Generic, Literal, TypeAlias, TypeVar, final

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from hashferry._steps import Outcome, Stop

__all__ = [
    "AccuracyWarning",
    "AddTape",
    "Budget",
    "BudgetError",
    "Circuit",
    "Column",
    "Error",
    "Evaluation",
    "InputError",
    "KernelPairing",
    "Keys",
    "LinearHash",
    "OpenLayer",
    "PairTape",
    "Pairing",
    "PartnerLostError",
    "Propagator",
    "Replay",
    "Reservation",
    "Route",
    "Shelf",
    "Table",
    "UsageError",
    "Variable",
    "World",
    "check_job",
    "digest",
    "join",
    "join_gathered",
    "lay_out_set",
    "layout_of_set",
    "local_worlds",
    "mixing_hash",
    "owner",
    "pauli_strings",
]

_T = TypeVar("_T")
_Plain = TypeVar("_Plain", bound=np.generic)
_Number = TypeVar("_Number", bound=np.number[Any])
_Records = TypeVar("_Records", bound=NDArray[Any] | list[bytes])
_Reduced = TypeVar("_Reduced", bound=NDArray[np.number[Any]] | np.number[Any] | complex)
_U32: TypeAlias = NDArray[np.uint32]
_Keys: TypeAlias = NDArray[np.uint64] | NDArray[np.int64]
_Point: TypeAlias = Sequence[float] | NDArray[np.float64]
_Indices: TypeAlias = NDArray[np.integer[Any]]
# A tape fetches any but a mere array within its own steps, where declared state is open.
_Given: TypeAlias = NDArray[Any] | Column | Variable[Any] | Callable[[], NDArray[Any]]
_Direction: TypeAlias = Literal["forward", "backward", "both"]

class Error(Exception):
    """The base of hashferry's exceptions."""

class BudgetError(Error):
    """The memory budget cannot be met. The job exits with 3."""

class InputError(Error):
    """The job or its options are bad. The job exits with 2."""

class UsageError(Error):
    """The solver broke a rule of the library."""

class PartnerLostError(Error):
    """A link broke in a job that has no launcher."""

def join(fingerprint: str | bytes) -> World:
    """Joins the job that `hashferry run` started this process for. Use the world in a `with` block.

    Run by itself, the process is a job of one rank that stores nothing. `fingerprint` tells this job from others: a
    state folder that holds another is refused.
    """

def join_gathered(
    rank: int, size: int, settings: dict[str, object], fingerprint: str | bytes, all_gather: Callable[[bytes], bytes]
) -> World: ...
def local_worlds(size: int, *, memory_bytes: int | None = None) -> list[World]: ...
def layout_of_set(set: object) -> tuple[bytes, int, int] | None: ...
def lay_out_set(set: object, members: list[Any], layout: tuple[bytes, int, int]) -> None: ...
def digest(chunks: Iterable[bytes]) -> int:
    """The first 64 bits of their BLAKE3 hash, lowest byte first."""

def check_job(text: bytes, *, only_conflicts: bool = False) -> None:
    """Raises `InputError` if the launcher would refuse this job file.

    With `only_conflicts`, it passes a job that is incomplete or malformed, since that may yet be changed.
    """

def pauli_strings(terms: bytes, qubits: int) -> list[str]:
    """The string of each term in a JSON list, as a job takes it: in capitals, by rising qubits, with no identities."""

def owner(hashes: _U32, processes: int) -> _U32:
    """The rank that owns each hash."""

def mixing_hash(keys: NDArray[Any] | list[bytes]) -> _U32:
    """A hash of each row's bytes, for keys with no structure."""

@final
class LinearHash:
    """A hash of keys of 64-bit words, with `hash(k ^ g) == hash(k) ^ hash(g)`. Shift rounds need one.

    Given `generators`, it spreads their span over the ranks as evenly as a linear hash can.
    """

    def __new__(cls, words: int = 1, *, seed: int = 0, generators: _Keys | None = None) -> LinearHash: ...
    @property
    def words(self) -> int: ...
    def __call__(self, keys: _Keys) -> _U32: ...

@final
class Table:
    """This rank's keys, of `words` 64-bit words each. Slots count from 0 in order of insertion."""

    ABSENT: ClassVar[int]
    def __new__(cls, world: World, words: int = 1) -> Table: ...
    @property
    def words(self) -> int: ...
    @property
    def bytes_per_key(self) -> int:
        """The most that a key costs, index included."""
    def __len__(self) -> int: ...
    def insert(self, keys: _Keys) -> _U32:
        """The slot of each key. Missing keys are added."""
    def find(self, keys: _Keys) -> _U32:
        """The slot of each key, or `ABSENT`."""
    def keys(self, slots: _Indices | None = None) -> NDArray[np.uint64]:
        """A copy of the keys in these slots, or of all in slot order."""
    def reserve(self, keys: int) -> None:
        """Makes the index large enough for so many keys in all."""
    def renumber(self, old_slots: _Indices) -> None:
        """Gives slot `s` the key that had slot `old_slots[s]`. Keys that are not named are removed."""
    def drop_index(self) -> None:
        """Frees the index. The next search builds it again."""

@final
class Keys:
    """This rank's keys as declared state, which is saved after every step and comes back in a resumed job.

    A key belongs to the owner of its `hash`, or else of its `mixing_hash`. Declaring is collective. Its keys and
    its length can be used only within a step.

    `owned` says that each key belongs only at its owner. `insert` then refuses another rank's key, and a resize from
    one rank may deal the keys out even after `insert`.
    """

    def __new__(
        cls, world: World, name: str, words: int = 1, *, hash: LinearHash | None = None, owned: bool = False
    ) -> Keys: ...
    @property
    def words(self) -> int: ...
    def __len__(self) -> int: ...
    def column(self, name: str | None, fill: ArrayLike, dtype: DTypeLike | None = None) -> Column:
        """Declares an array with a row for each key, which is `fill` for a new one. Collective.

        Without a name it is never saved, and goes back to `fill` after each step.
        """
    def keys(self, slots: _Indices | None = None) -> NDArray[np.uint64]:
        """As in `Table`."""
    def hashes(self, keys: _Keys) -> _U32:
        """The owner hash of each key."""
    def insert(self, keys: _Keys) -> _U32:
        """The slot of each key. Missing keys are added, with a row in each column."""
    def insert_own(self, keys: _Keys) -> None:
        """Adds those of the keys that this rank owns."""
    def find(self, keys: _Keys) -> _U32:
        """The slot of each key, or `Table.ABSENT`."""
    def send(self, keys: _Keys, *, combine: bool = False) -> tuple[Route, _U32]:
        """Sends keys to their owners, who insert them. Returns the route, and the slots of the arrivals. Collective."""
    def retain(self, is_kept: NDArray[np.bool_]) -> None:
        """Removes each key whose slot is false, with its rows. The others keep their order, and get slots from 0 on.

        Layers that were retained with the old slots no longer fit.
        """
    def clear(self) -> None:
        """Removes all keys, and empties the columns."""
    def drop_index(self) -> None:
        """As in `Table`."""
    def carry_layers(self, *, combine: bool = False, shifts: dict[int, int] | None = None) -> None:
        """Says that all layers' slots are this table's, so that they are split when the job grows.

        It is for layers that no `World.build` could make again. Collective, and before any step.
        """

@final
class Shelf:
    """A rank's list of flat arrays, which leave memory for the disk when the budget is short.

    With a name it is declared state, which all ranks make and which opens only within a step. With none, name it at
    each `World.safe_point`, and get it back with `World.restore`. P cannot change while it holds an array.
    """

    def __new__(cls, world: World, name: str | None = None, dtype: DTypeLike | None = None) -> Shelf: ...
    def __len__(self) -> int: ...
    def __getitem__(self, number: int, /) -> NDArray[Any]:
        """A copy of an array. The disk reads ahead in the direction from the last one that was read."""

    def append(self, array: NDArray[Any]) -> None:
        """Adds a copy of an array that has one axis and the shelf's dtype."""

    def truncate(self, count: int) -> None:
        """Keeps the first `count` arrays, and frees the rest."""

@final
class AddTape:
    """Layers in which each send adds its slot's value, as it was before the layer, to its target, times a weight.

    Many sparse layers share one exchange. It is declared state, and every call is collective. `targets` is "hot" if a
    few keys get many sends, and "shifted" if each layer XORs all keys with one generator, under a `LinearHash`. With
    `has_fixed_index`, no layer depends on keys that an earlier one has added, so keys are looked up a wave at a time.
    """

    def __new__(
        cls,
        world: World,
        name: str,
        dtype: DTypeLike | None = None,
        *,
        words: int = 1,
        targets: Literal["spread", "hot", "shifted"] = "spread",
        has_tags: bool = False,
        has_weights: bool = False,
        has_fixed_index: bool = False,
    ) -> AddTape: ...
    def record(
        self,
        slots: _Indices,
        keys: _Keys,
        hashes: _U32,
        resolve: Callable[[NDArray[np.uint64]], _Indices],
        *,
        tags: _Indices | None = None,
        weights: NDArray[Any] | None = None,
        shift: int = 0,
    ) -> None:
        """Records the next layer, within a step: each sender's slot, and the key and owner hash of its target.

        `resolve` gives the slots of keys that arrive here, as `Keys.insert` does. `shift` is the generator's hash.
        """
    def finish(self, resolve: Callable[[NDArray[np.uint64]], _Indices]) -> None:
        """Ends the recording, in steps of its own. More layers may be recorded later."""
    def replay(
        self,
        values: Column,
        *,
        direction: Literal["forward", "backward"] = "forward",
        factors: _Given | None = None,
    ) -> None:
        """Takes the values of a named `Column` through all layers, in steps of its own.

        A tape without weights may get `factors`: one for each tag, or for each layer if it has no tags.
        """
    def clear(self) -> None:
        """Forgets all layers, within a step."""

@final
class PairTape:
    """Layers that each pair some terms with their keys XOR a generator, and replace the two values of each pair.

    A pass takes one exchange for each stage of many layers. It is declared state, and every method is collective. With
    `has_idle_terms`, layers also change terms that they do not pair.

    A kernel has these methods, which return new values or adjoints. A pair is a row, whose first term has asked.

    - `turn(layers, tags, values)` takes pairs through their layers.
    - `idle(keys, starts, ends, values)` takes terms through runs of layers that do not pair them.
    - `turn_back(layers, tags, before, adjoints, sums)` and `idle_back(keys, starts, ends, before, adjoints, sums)` give
      the adjoints before those, and may add to `sums`.
    """

    def __new__(
        cls, world: World, name: str, hash: LinearHash, dtype: DTypeLike | None = None, *, has_idle_terms: bool = True
    ) -> PairTape: ...
    def record(
        self,
        shift: int | Sequence[int] | _Keys,
        slots: _Indices,
        keys: _Keys,
        resolve: Callable[[NDArray[np.uint64]], _Indices],
        *,
        tags: _Indices | None = None,
    ) -> int:
        """Records the next layer, within a step, from the slots and keys of the terms that ask for their partners.

        Until the tape is compiled, the layer that it returns can be replayed in "both" directions. There, a pair's
        first term has twice the pair's tag, and its second has one more.
        """
    def compile(self, keys: Keys | _Given, inputs: _Given, outputs: _Given) -> None:
        """Ends the recording, in steps of its own. `keys` are those of all slots.

        Only the slots in `inputs` start with a value, and whatever cannot reach those in `outputs` is dropped.
        """
    def forward(self, inputs: _Given, kernel: object) -> None:
        """Takes a value for each input to the `outputs`, in steps of its own."""
    def backward(self, adjoints: _Given, sums: int, kernel: object) -> None:
        """Follows a forward pass back from the adjoint of each output, in steps of its own, to so many `sums`."""
    @property
    def outputs(self) -> NDArray[Any]:
        """A copy of the outputs of the last forward pass."""
    @property
    def sums(self) -> NDArray[np.float64]:
        """The kernel's sums over all ranks, from the last backward pass."""
    @property
    def input_adjoints(self) -> NDArray[Any]:
        """A copy of the inputs' adjoints, which is empty unless the last pass went backward."""
    @property
    def counts(self) -> dict[str, int]:
        """The "pairs", "kept_pairs" and "stages" of a compiled tape."""
    def clear(self) -> None:
        """Forgets all layers, within a step."""

@final
class Pairing:
    """Prunes and replays the pairs of a solver that keeps its own index and arrays, as the propagator does its own.

    Every method is collective, and none passes a safe point. Name it at each `World.safe_point`, and get it back with
    `world.restore(name, Pairing(world, circuit))`. With a `name` it is declared state instead. It empties the circuit.
    """

    def __new__(cls, world: World, circuit: Circuit, name: str | None = None) -> Pairing: ...
    @property
    def layers(self) -> int:
        """How many it has taken."""
    @property
    def is_finished(self) -> bool: ...
    def add(self, layer: int, keys: _Keys) -> None:
        """Takes over the layer of the circuit's next rotation, which can still be replayed until the next call.

        It has each pair once. The end whose tag is odd gains the sine times its partner, and the other loses that.
        `keys` are those of all slots. No term may ever change its slot.
        """
    def finish(
        self,
        keys: _Keys,
        slots: _Indices,
        worths: ArrayLike,
        *,
        point: Sequence[float] | NDArray[np.float64] | None = None,
        values: ArrayLike | None = None,
    ) -> None:
        """Ends the build. The value is the sum of the coefficients in these slots, times their worths.

        Given the `point` of the build and the solver's own `values` by slot, the first evaluation fails unless the
        pairs give the same value there. Nothing needs the solver's keys or values after this.
        """
    def evaluate_some(self, point: Sequence[float] | NDArray[np.float64]) -> tuple[float, NDArray[np.float64]] | None:
        """Does one stage's work, and returns the value and the gradient once they are there.

        Pass a safe point between the calls. The first point takes the pruning too.
        """

@final
class KernelPairing:
    """Like a `Pairing`, for layers whose arithmetic is a kernel of the solver's, such as a `PairTape` takes."""

    def __new__(
        cls,
        world: World,
        words: int = 1,
        dtype: DTypeLike | None = None,
        name: str | None = None,
        *,
        has_idle_terms: bool = True,
    ) -> KernelPairing: ...
    @property
    def layers(self) -> int:
        """How many it has taken."""
    @property
    def is_started(self) -> bool: ...
    @property
    def is_finished(self) -> bool: ...
    def start(self, keys: _Keys, inputs: _Indices) -> None:
        """Names the slots that have a value before the first layer. `keys` are those of all slots."""
    def add(self, layer: int, shift: int | Sequence[int] | _Keys, keys: _Keys) -> None:
        """Takes over a layer that pairs terms with their keys XOR `shift`. It can be replayed until the next call.

        It has each pair once. A pair's first term has twice the pair's tag, and its second has one more.
        """
    def finish(self, keys: _Keys, outputs: _Indices) -> None:
        """Ends the layers. Whatever cannot reach the slots in `outputs` is dropped."""
    def forward_some(self, inputs: NDArray[Any], kernel: object) -> bool:
        """Does one stage's work, and returns whether the `outputs` are there. A pass's first call reads the inputs."""
    def backward_some(self, adjoints: NDArray[Any], sums: int, kernel: object) -> bool:
        """Likewise follows a forward pass back, from the adjoint of each output to so many `sums`."""
    @property
    def outputs(self) -> NDArray[Any]:
        """A copy of the outputs of the last forward pass."""
    @property
    def sums(self) -> NDArray[np.float64]:
        """The kernel's sums over all ranks, from the last backward pass."""
    @property
    def input_adjoints(self) -> NDArray[Any]:
        """A copy of the inputs' adjoints, which is empty unless the last pass went backward."""
    @property
    def counts(self) -> dict[str, int]:
        """The "pairs", "kept_pairs" and "stages", once the first pass has pruned them."""

@final
class Column:
    """An array that grows with its table, is charged to the budget, and moves with it when P changes."""

    @property
    def values(self) -> NDArray[Any]:
        """A view of the rows, by slot. It must not outlive its step, and no key can be added while it lives.

        Assigning to it may round floats. Any other change of a value, as of 0.5 to 0, raises `ValueError`.
        """
    @values.setter
    def values(self, values: ArrayLike) -> None: ...

@final
class Variable(Generic[_T]):
    """Any object that can be pickled, as declared state. Declaring is collective.

    `value` can be used only within a step, which may assign it or change it in place. The variable takes a copy of
    its initial value, and of what each step leaves in it, so no other name leads to it in the next step.
    """

    value: _T
    @classmethod
    def shared(cls, world: World, name: str, initial: _T) -> Variable[_T]:
        """A value that is equal on all ranks, which is checked. After a resize, every rank has it."""
    @classmethod
    def sum(cls, world: World, name: str, initial: _T) -> Variable[_T]:
        """This rank's part of a sum of numbers or of numpy arrays. A resize keeps the total over all ranks."""
    @classmethod
    def own(cls, world: World, name: str, initial: _T) -> Variable[_T]:
        """A value of this rank's own. The job cannot be resized while it lives."""
    def __class_getitem__(cls, key: object) -> GenericAlias: ...

@final
class Route:
    """The way that a round's records took. Values can follow it, by position."""

    @property
    def sent(self) -> int: ...
    @property
    def arrived(self) -> int: ...
    def append(self, other: Route) -> None:
        """Adds another round's entries after these, so that one layer can hold both. All ranks must do the same."""

@final
class OpenLayer:
    """This rank's part of a layer, as it was given to `World.retain`."""

    @property
    def route(self) -> Route: ...
    @property
    def sources(self) -> _U32: ...
    @property
    def source_tags(self) -> _U32: ...
    @property
    def targets(self) -> _U32: ...
    @property
    def target_tags(self) -> _U32: ...

@final
class Replay:
    """A replay whose values have been read and are on their way."""

    def finish(self, target: NDArray[_Number], *, receive_factors: NDArray[_Number] | None = None) -> None:
        """Waits for the values, and adds them to `target` as `World.replay` does."""

@final
class Reservation:
    """Bytes that are charged to the budget until this is dropped, or its `with` block ends."""

    @property
    def bytes(self) -> int: ...
    def resize(self, bytes: int) -> None: ...
    def __enter__(self) -> Reservation: ...
    def __exit__(
        self, kind: type[BaseException] | None, exception: BaseException | None, traceback: TracebackType | None, /
    ) -> None: ...

@final
class Budget:
    """This process's memory account. Tables, layers, and the arrays that rounds return are charged to it."""

    @property
    def limit_bytes(self) -> int: ...
    @property
    def used_bytes(self) -> int: ...
    @property
    def peak_bytes(self) -> int: ...
    def reserve(self, bytes: int) -> Reservation:
        """Charges for memory that the solver allocates itself, or raises `BudgetError`."""

@final
class World:
    """This process's place in a job.

    The end of its `with` block waits for all ranks. An exception that leaves the block ends the job, and the launcher
    shows it once.
    """

    @property
    def rank(self) -> int: ...
    @property
    def size(self) -> int: ...
    @property
    def rounds(self) -> int:
        """Rounds and replays over the job's whole life."""
    @property
    def is_resumed(self) -> bool:
        """Whether this attempt carries on from a commit."""
    @property
    def budget(self) -> Budget: ...
    def __enter__(self) -> World: ...
    def __exit__(
        self, kind: type[BaseException] | None, exception: BaseException | None, traceback: TracebackType | None, /
    ) -> None: ...
    def owner(self, hashes: _U32) -> _U32:
        """The rank that owns each hash."""
    def owns(self, hashes: _U32) -> NDArray[np.bool_]:
        """Whether this rank owns each hash."""
    def open_round(self, hashes: _U32, records: _Records, *, combine: bool = False) -> tuple[Route, _Records]:
        """Sends each record to the owner of its hash, and returns those that arrive here. Collective.

        Records are the rows of an array of any plain dtype, or a list of bytes of any lengths. With `combine`, equal
        records merge on their way, and the values that follow them are added; a few copies may still arrive.
        """
    def shift_round(self, shift: int, hashes: _U32, records: _Records) -> tuple[Route, _Records]:
        """A round whose hashes are hashes of this rank XOR `shift`. Collective, but waits only for a few partners."""
    def forward(self, route: Route, values: NDArray[_Number]) -> NDArray[_Number]:
        """Takes a row for each record that was sent, and gives one for each that arrived. Collective."""
    def backward(self, route: Route, replies: NDArray[_Plain]) -> NDArray[_Plain]:
        """Takes a reply to each record that arrived, and gives the reply to each that was sent. Collective."""
    def keep(self, route: Route, sent: NDArray[np.bool_], arrived: NDArray[np.bool_]) -> Route:
        """The route of the chosen entries, which both ends must agree on. Collective."""
    def set_radix(self, radix: int) -> None:
        """Sets the most ways out of one hop of an open round, from 2 to 32. Collective."""
    def retain(
        self,
        route: Route,
        sources: _Indices,
        targets: _Indices,
        *,
        source_tags: _Indices | None = None,
        target_tags: _Indices | None = None,
    ) -> int:
        """Keeps a route, with the slots at its two ends, and returns the layer's number. Collective."""
    def layers(self) -> list[int]:
        """The retained layers, oldest first."""
    def open_layer(self, layer: int) -> OpenLayer: ...
    def drop_layers_before(self, layer: int) -> None:
        """Frees the layers before this one. Collective."""
    def drop_layers_from(self, layer: int) -> None:
        """Frees this layer and all after it. Collective."""
    def replay(
        self,
        layers: int | Iterable[int],
        source: NDArray[_Number],
        target: NDArray[_Number] | None = None,
        *,
        direction: _Direction = "forward",
        send_factors: NDArray[_Number] | None = None,
        receive_factors: NDArray[_Number] | None = None,
    ) -> None:
        """Replays layers in the order given. Collective.

        Each entry reads `source[slot] * send_factors[tag]` at the end that sends, and that, times
        `receive_factors[tag]`, is added to `target[slot]` at the other end. Each end uses its own slot and tag.
        `target` is `source` by default: a layer reads all that it needs before it adds anything.
        """
    def begin(
        self,
        layer: int,
        source: NDArray[_Number],
        *,
        direction: _Direction = "forward",
        send_factors: NDArray[_Number] | None = None,
    ) -> Replay:
        """The first half of a replay. `source` may then change, but the world waits for `finish`. Collective."""
    def all_reduce(self, values: _Reduced, operation: Literal["sum", "min", "max"] = "sum") -> _Reduced:
        """Combines all ranks' numbers or arrays in a fixed order, and gives each rank the same bits. Collective."""
    def broadcast(self, values: NDArray[Any], root: int = 0) -> None:
        """Overwrites `values` with those of `root`. Collective."""
    @property
    def _has_failed(self) -> bool: ...
    def barrier(self) -> None: ...
    def steps(self, count: int | None, step: Callable[[int], Stop[_T] | Outcome[None] | None]) -> Outcome[_T | None]:
        """Calls `step` with each number below `count`, or without end. Collective.

        A safe point after each saves all declared state and the layers. A resumed program runs from its top and skips
        the steps that are done. A step either uses declared state and runs rounds, or holds further steps.

        All ranks may return `Stop(value)` at once. The outcome then has a copy of the value, also in a run that skips
        it. An exception that leaves a step ends the attempt, even if it is caught.
        """
    def once(self, step: Callable[[], _T]) -> _T:
        """A single step. Its result must be equal on all ranks, and every run gets a copy of it. Collective."""
    def new_once(self, step: Callable[[], _T]) -> Outcome[_T]:
        """A `once` around code that stood between steps while an earlier release ran the job.

        If that release's commit lies beyond it, it is skipped, and the outcome's `value` raises `InputError`.
        """
    def build(self, step: Callable[[], _T]) -> _T:
        """A `once` that retains layers, and runs again after a resize. It can only read declared state."""
    def write(self, path: str | PathLike[str], step: Callable[[Path], object]) -> None:
        """A single step that writes a file, after a commit. Collective, with one path or with one for each rank.

        `step` gets the path of a draft, where a rank that has something to write makes the file. That then replaces
        `path`, which a machine that wakes after it was taken over cannot do. The step may hold no further steps.
        """
    def checkpoint(self) -> None:
        """Commits the declared state, and returns once that is durable everywhere. Collective, and between steps."""
    def safe_point(
        self,
        state: dict[str, Any] | None = None,
        *,
        append: dict[str, Table | NDArray[Any]] | None = None,
        cheap: bool = False,
    ) -> None:
        """Marks a place from which a solver without steps can resume, and names all that it needs. Collective.

        The state is written only if a commit cuts here: arrays and tables from where they lie, and anything else
        pickled. Only the blocks whose checksums have changed are written, so `append` is no different from `state`.
        Commits prefer `cheap` safe points.
        """
    def commit(
        self, state: dict[str, Any] | None = None, *, append: dict[str, Table | NDArray[Any]] | None = None
    ) -> None:
        """A safe point that always cuts, and returns once that is durable everywhere. Collective."""
    def restore(self, name: str, default: _T, *, optional: bool = False, old_rank: int | None = None) -> _T:
        """What the last commit holds under this name, or `default` in a new job. Call it before the first safe point.

        A name that the commit lacks is a `UsageError`, or gives `default` if it is `optional`.
        After `--resize`, it reads the state of `old_rank`, which is one of `inherited_ranks`.
        """
    @property
    def inherited_size(self) -> int | None:
        """The old P, if the job was launched with `--resize` and has not committed since. It is then not resumed."""
    @property
    def inherited_ranks(self) -> list[int]:
        """The old ranks whose state this rank can read. In a job that has grown, that is its own number, or none."""
    def split_inherited_layers(
        self, hashes: _U32, slots: _Indices, *, combine: bool = False, shifts: dict[int, int] | None = None
    ) -> None:
        """Retains the old ranks' layers anew, under the same numbers, in a job that has grown. Collective.

        `hashes` and `slots` give the hash and the new slot of each of the old rank's slots. The layers named in
        `shifts` are built as shift rounds, and the others as open rounds.
        """
    def zeros(self, shape: int | Sequence[int], dtype: DTypeLike | None = None) -> NDArray[Any]:
        """Like `numpy.zeros`, and charged to the budget for as long as the array lives."""
    def declare(
        self,
        *,
        keys: int = 0,
        bytes_per_key: int = 0,
        layers: int = 0,
        entries: int = 0,
        tag_bits: int = 0,
        largest_round: int = 0,
        record_bytes: int = 8,
        value_bytes: int = 8,
        traffic: Literal["open", "combined", "skewed", "shifts"] = "open",
        distinct_shifts: int | None = None,
        fixed_bytes: int = 0,
    ) -> int:
        """Predicts the worst rank's peak in bytes, or raises `BudgetError`. Counts are for all ranks together.

        Double `value_bytes` for replays that go both ways at once.
        """
    def release_scratch(self) -> None:
        """Frees the buffers that rounds and replays reuse."""
    def show_progress(self, keys: int, work_done: int, work_total: int) -> None:
        """Tells the progress display how many keys this rank holds, and how far the job has come."""
    def publish(self, result: str) -> None:
        """Adds a line to the result, which the launcher prints once. Call it on rank 0.

        A solver with safe points of its own may do so only after the last of them.
        """
    def publish_as(self, key: str, line: str) -> None:
        """The same under a key, anywhere in a solver with its own safe points. The same key replaces its line."""
    def stats(self) -> dict[str, int]:
        """This rank's `peak_rss_bytes`, `routing_bytes`, `local_bytes`, `traffic_bytes`, `messages` and `links`."""

@final
class Circuit:
    """An observable's terms, and then the gates in the order in which they act on those. Every rank writes the same.

    A key is an integer, or an array of its 64-bit words with the lowest first.
    """

    def __new__(cls, words: int, parameters: int) -> Circuit: ...
    @property
    def words(self) -> int: ...
    @property
    def parameters(self) -> int: ...
    def term(self, key: int | _Keys, coefficient: float) -> None:
        """Adds a term of the observable. Terms with one key add up."""
    def noise(
        self, test: int | _Keys, *, rate: float | None = None, parameter: int | None = None, scale: float | None = None
    ) -> None:
        """Scales the terms whose keys have an odd number of the bits of `test` by `exp(-2 rate)`.

        The rate is `rate`, or `scale * point[parameter]`, and may be negative.
        """

    def gate(
        self,
        shift: int | _Keys,
        test: int | _Keys,
        *,
        angle: float | None = None,
        parameter: int | None = None,
        scale: float | None = None,
    ) -> None:
        """Adds a rotation by `angle`, or by `scale * point[parameter]`, where `scale` is 1 unless it is given.

        It acts on the terms whose keys have an odd number of the bits of `test`, and pairs each with `key ^ shift`.
        """

class AccuracyWarning(UserWarning):
    """An answer may be far from that of the untruncated circuit. Each kind is given once for a build."""

@final
class Evaluation:
    """The result at one point. Points that share a pass share its `seconds`. Errors may be switched off."""

    @property
    def value(self) -> float: ...
    @property
    def gradient(self) -> NDArray[np.float64]: ...
    @property
    def seconds(self) -> float: ...
    @property
    def value_error(self) -> float | None:
        """How far `value` may be from that of the untruncated circuit."""
    @property
    def gradient_error(self) -> NDArray[np.float64] | None: ...
    @property
    def kept(self) -> float | None:
        """The share of the observable's squared norm, its constant aside, that the build has kept."""
    @property
    def accuracy(self) -> str | None:
        """One of "exact", "estimated", "strayed" and "unknown", as in `PauliResult`."""
    @property
    def growth(self) -> float | None:
        """How many times more the build's pairs lose here than at their own point. Over 3, the point has strayed."""
    @property
    def error_seconds(self) -> float | None: ...
    @property
    def earlier_rules(self) -> bool:
        """An earlier release has stored it, under other rules of truncation than today's."""

@final
class Propagator:
    """Propagates an observable through a circuit, which it uses up. All ranks must make the same calls.

    It owns the job's state and its safe points, so a job has one, and no steps. A resumed program runs from its top,
    and gets the evaluations that were finished at once.

    The pairs are those that terms ask for at `point`. A term asks if its coefficient times the sine is larger in size
    than `min_coefficient`. A gate with a parameter, if its sine is smaller than `slope_floor`, also gets the pairs that
    its slope needs. The default is from 0.001 to 0.1, as for a job. Each rule gets a block of keys, one to a row, and
    returns an element for each:

    - `is_negative(shift, keys)`: whether `key ^ shift` gains -sin, and not +sin, times the key's coefficient.
    - `worth(keys)`: what a coefficient of 1 adds to the value.
    - `keep(keys)`: whether a term may ask for a partner with this key.

    The build takes `block_terms` terms through a stage together. More make for fewer, larger calls.

    `errors` and `error_terms` are as in a job file. `is_bounded` says that each term's expectation is within ±1 after
    any circuit, as a Pauli string's is. Without it, an unknown error is the largest float.
    """

    def __new__(
        cls,
        world: World,
        circuit: Circuit,
        point: _Point,
        *,
        is_negative: Callable[[NDArray[np.uint64], NDArray[np.uint64]], ArrayLike],
        worth: Callable[[NDArray[np.uint64]], ArrayLike],
        keep: Callable[[NDArray[np.uint64]], ArrayLike] | None = None,
        min_coefficient: float | None = None,
        slope_floor: float | None = None,
        block_terms: int | None = None,
        errors: bool = True,
        error_terms: int | None = None,
        is_bounded: bool = False,
    ) -> Propagator: ...
    def __call__(self, point: _Point) -> tuple[float, NDArray[np.float64]]:
        """The value and its exact gradient, on every rank, as `scipy.optimize.minimize(jac=True)` takes them."""
    def evaluate_all(self, points: Sequence[_Point] | NDArray[np.float64]) -> list[Evaluation]:
        """The same bits for each point. Up to eight share a pass."""
    def summary(self) -> dict[str, float]:
        """The `terms`, `pairs` and `seconds` of the build, which is made unless they are known."""
    def move_to(self, point: _Point) -> None:
        """Makes later evaluations use the pairs of another point, which takes a new build."""
    def expect(self, evaluations: int) -> None:
        """Says how many evaluations are to come, for the progress display."""
    def commit(self) -> None:
        """Returns once the build and the evaluations so far are durable everywhere."""
    def finish(self) -> None:
        """A last commit, which leaves the build out unless the job's folder is kept. Call it before `publish`."""
