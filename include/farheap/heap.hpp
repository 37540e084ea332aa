// A named heap in the pool, which one process owns at a time, or which is published for many to
// read.
//
// Every call is thread-safe. Once `close()` or `destroy()` has ended the heap, other threads' calls
// throw `UsageError`, and their guards stay valid. errors.hpp lists what calls may throw.
#pragma once

#include <chrono>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "farheap/detail/container_handle.hpp"
#include "farheap/detail/owning_roots.hpp"
#include "farheap/detail/sanitizer_check.hpp"
#include "farheap/detail/working_copy.hpp"
#include "farheap/duration.hpp"
#include "farheap/group.hpp"
#include "farheap/object_space.hpp"
#include "farheap/ptr.hpp"
#include "farheap/runtime.hpp"
#include "farheap/stats.hpp"

namespace farheap {

namespace runtime {
class OpenHeap;
}

struct HeapOptions {
  /// Coordinator addresses, separated by commas. Empty means `FARHEAP_POOL`.
  std::string pool;
  /// The tenant's key. Empty means `FARHEAP_KEY_FILE`.
  std::string key_file;
  /// Whether to make the heap if it does not exist, or throw `NotFound`.
  bool create = true;
  /// As `ask_for_handover`, but it fences an owner that cannot hand the heap over, or has not
  /// within `wait_for_owner`. That one's writes since its last flush may then be lost.
  bool take_over = false;
  /// How long a call waits for the pool before it throws `Unavailable`. A call that waits for
  /// saves, such as a large flush, counts from the last one that the pool confirmed. Over a year
  /// counts as a year.
  Milliseconds timeout = std::chrono::seconds(30);
  std::optional<Runtime> runtime;
  /// Whether to ask an owner that still answers to save all of its writes, pass on its hot keys and
  /// let go. If it has not within `wait_for_owner`, it goes on serving, and this throws
  /// `HeapInUse`.
  bool ask_for_handover = false;
  /// How long to wait for an owner that still answers to close the heap, or hand it over. Unless it
  /// is set, that is `timeout` with `ask_for_handover` or `take_over`, and otherwise no time.
  std::optional<Milliseconds> wait_for_owner;
  /// Starts a flush this often, unless the last is still running. Zero means never.
  Milliseconds flush_interval{0};
  /// Fences an owner that stays silent for so long while this open waits, and for at least the
  /// pool's `owner_timeout`. If it was only paused or cut off, it loses its writes since its last
  /// flush. Without this, the heap of a dead machine needs `farheap heap release`.
  std::optional<Milliseconds> replace_silent_owner_after;
  /// Serves the heap's metrics for Prometheus, at `/metrics` on this `HOST:PORT`, with no
  /// authentication. Heaps may share an address. The port has one thread, and closes with the last
  /// of them. The child of a `fork()` does not inherit it.
  std::string metrics_listen;
  /// For `open_published`: the key under which temporaries are kept, such as a sort's result. Empty
  /// means `key_file`, so a reader with a read-only key has no temporaries without it.
  std::string scratch_key_file;
  /// How many servers the heap's reads go to, for as long as they have room for it. One keeps every
  /// chain of pointers on one server, which must then answer all misses. The heap remembers it.
  /// Zero keeps what it has, which at first is the pool's `read_width`.
  std::uint32_t read_width = 0;
};

struct PublishOptions {
  /// Over how many servers the version is spread, all of which serve reads. Zero means as many as
  /// for the current version. The pool raises it when the version's readers keep a server hot.
  std::uint32_t read_width = 0;
};

/// A handle to objects in an `ObjectSpace`, which can therefore be a root.
template <class C>
concept Container = requires {
  { C::type_tag() } -> std::convertible_to<std::string>;
};

/// Makes a far object in the heap that `space` belongs to.
ObjectId make_object(const ObjectSpace& space, std::string_view bytes);

/// For `Heap::collect`: no file, bare number or other heap holds a pointer into this heap.
struct NoPointersElsewhere {
  explicit NoPointersElsewhere() = default;
};
inline constexpr NoPointersElsewhere kNoPointersElsewhere;

class Heap {
 public:
  /// Throws `HeapInUse` unless the last owner has closed the heap, or is known to have ended. After
  /// `OutcomeUnknown`, that owner may have been fenced, as the options allowed.
  static Heap open(std::string_view name, const HeapOptions& options = {});
  /// Opens the current version of what `publish` has given that name, or throws `NotFound`. Any
  /// number of processes may. The version never changes, and a write throws `UsageError`. Of the
  /// options, only `pool`, the key files, `timeout`, `runtime` and `metrics_listen` count.
  static Heap open_published(std::string_view name, const HeapOptions& options = {});
  /// Opens the current version beside this one, or gives nothing if this is it. It asks the pool,
  /// and works after `Fenced` too.
  std::optional<Heap> open_newer() const;
  /// Counts from one. Zero unless the heap was opened as a published one.
  std::uint64_t version() const;

  Heap(Heap&& other) noexcept;
  Heap& operator=(Heap&& other) noexcept;
  Heap(const Heap&) = delete;
  Heap& operator=(const Heap&) = delete;
  /// Closes the heap. If that loses writes, and no call has thrown to say so, it prints a message,
  /// and a process that would have exited with status 0 exits with 74. Call `close()` to handle the
  /// failure instead. If the caller still holds a write guard on the heap, all else is saved now,
  /// and it closes when the caller's write guards end. Under a read guard it is flushed, and stays
  /// open until the process exits.
  ~Heap();

  /// The named container, made empty on first use. `arguments` go to its constructor.
  /// Throws `TypeMismatch` if the name belongs to another type.
  template <Container C, class... Arguments>
  C root(const detail::RootName& name, Arguments&&... arguments) {
    if constexpr (detail::OwningContainer<C>)
      (void)&detail::kListedRootType<&C::type_tag, &open_owner<C>>;
    ObjectSpace space = detail::for_container<C>(root_space(name.text, C::type_tag()));
    if constexpr (requires { C::check_stored(space); }) C::check_stored(space);
    if constexpr (detail::ContainerHandle<C>) {
      C container(std::move(space), std::forward<Arguments>(arguments)...);
      name.expression.mark(container);
      return container;
    } else {
      return C(std::move(space), std::forward<Arguments>(arguments)...);
    }
  }
  /// The named single object, value-initialised on first use.
  template <class T>
    requires(!Container<T> && Storable<T>)
  Ptr<T> root(std::string_view name) {
    std::string scratch;
    const ObjectId id = root_object(name, type_tag<T>(),
                                    Stored<T>::bytes(detail::WorkingCopy<T>().emplace(), scratch));
    if constexpr (detail::HoldsClaims<T>) {
      (void)&detail::kListedRootType<&type_tag<T>, &open_owner<T>>;
      detail::drop_claims_when_freed(id, &detail::list_claims<T>);
    }
    return Ptr<T>(id);
  }
  /// An unnamed container, which is freed with its last handle, or after a crash.
  template <Container C, class... Arguments>
  C temporary(Arguments&&... arguments) {
    return detail::new_container<C>(temporary_space(), std::forward<Arguments>(arguments)...);
  }
  std::vector<std::string> root_names() const;
  /// Frees a root, its entries and what their owning fields own. Its handles then throw. For a
  /// container it flushes, so the caller must hold no write guard, and no guard on its entries.
  /// Throws `TypeMismatch` if the root has owning fields and this program lacks its type.
  void remove_root(std::string_view name);
  /// The same for a root of any type, but what it owns stays allocated.
  void abandon_root(std::string_view name);

  /// If it throws, a value that it was given keeps what it owns.
  template <Storable T, class... Arguments>
  Ptr<T> make(Arguments&&... arguments) {
    return make_near<T>({}, std::forward<Arguments>(arguments)...);
  }
  /// The same, on the servers of `other` if those have not had their share, so that one round trip
  /// can fetch both. Only speed depends on it. `make` does this for what the value points to.
  template <Storable T, class... Arguments>
  Ptr<T> make_near(ObjectId other, Arguments&&... arguments) {
    detail::WorkingCopy<T> copy;
    ObjectId id;
    detail::store_built<T>(
        [&]() -> T&& {
          return static_cast<T&&>(copy.emplace(std::forward<Arguments>(arguments)...));
        },
        [&](T&& value) {  // NOLINT(*-not-moved)
          detail::add_value<T>(opened(), *detail::Expiring(value),
                               [&](std::string_view bytes) { id = make_bytes(bytes, other); });
        });
    detail::MeteredAccess::note_made<T>(id);
    return Ptr<T>(id);
  }
  template <Storable T, class Given>
    requires detail::OneOwningRvalue<T, Given>
  Ptr<T> make_near(ObjectId other, Given&& value) {  // NOLINT(*-missing-std-forward)
    ObjectId id;
    detail::add_value<T>(opened(), *detail::Expiring(value),
                         [&](std::string_view bytes) { id = make_bytes(bytes, other); });
    detail::MeteredAccess::note_made<T>(id);
    return Ptr<T>(id);
  }
  /// Visits every object that has not been freed, whether or not a root reaches it. After a crash,
  /// it first waits until the frees that groups had made are finished.
  void for_each_object(FunctionRef<void(ObjectId id, std::string_view bytes)> visit);
  using Keep = FunctionRef<bool(ObjectId id, std::string_view bytes)>;
  /// Opens a heap that is not in use, frees every object that none of its roots reaches, closes it,
  /// and returns how many that was. It reads the whole heap, and spares each object that `keep`
  /// returns true for, and all that those reach. `keep` must name those whose pointers are in
  /// files, bare numbers or other heaps, and must not change the heap.
  static std::uint64_t collect(std::string_view name, const HeapOptions& options, Keep keep);
  /// The same for a program that says that there are none. Throws `UsageError` if it is known that
  /// a field in another heap has owned one of the objects.
  static std::uint64_t collect(std::string_view name, const HeapOptions& options,
                               NoPointersElsewhere);
  static std::uint64_t collect(std::string_view name, const HeapOptions& options = {}) =
      delete;  // Add `{}, keep` or `{}, kNoPointersElsewhere`.
  /// Makes a new heap that holds what a restart of `name` would have found at one instant during
  /// the call, and so all that was flushed before it. That heap may be in use, here or elsewhere,
  /// and goes on serving, or be a version such as "rates@7". The objects pass through this process,
  /// which cannot have both heaps open at once. Throws `InvalidArgument` if `clone_name` is taken,
  /// and `PoolFull` if the clone does not fit. Unless it throws `OutcomeUnknown`, a call that fails
  /// leaves nothing behind.
  static void clone(std::string_view name, std::string_view clone_name,
                    const HeapOptions& options = {});

  /// Calls `body(Group&)`, and returns its result. A restart sees all or none of the writes, makes
  /// and frees that go through the group, and none without the groups that it read from. The body
  /// may run more than once. group.hpp has the rules.
  template <std::invocable<Group&> Body>
  auto atomically(Body body) {
    return detail::atomically(owned(), body);
  }

  /// Returns when every write that ended before the call is on two servers, except those to
  /// temporaries. Other threads keep running. Throws `UsageError` if the caller holds a write
  /// guard. If an owned object could not be freed in the background, it saves everything and then
  /// throws `Error`, once. After `Unavailable` the saving goes on, and the call may be repeated.
  void flush();
  /// Waits for the writes in progress, flushes, and gives up ownership. After `Unavailable`, the
  /// heap stays open. If an owning pointer or an unstored field still owns one of its objects, it
  /// closes and then throws `Error`, since that object stays allocated.
  void close();
  /// Closes the heap for ever as the next version of `name`, with no copy, and returns that
  /// version's number. The heap's own name is then free. If it throws, the heap keeps its name,
  /// unless that is `OutcomeUnknown`, and it is either still open, or saved and closed.
  std::uint64_t publish(std::string_view name, const PublishOptions& options = {});
  /// Closes the heap, and frees it and everything in it. After `OutcomeUnknown` it is closed, and
  /// may still exist.
  void destroy();

  /// Whether another process has asked for the heap and been given it. Calls then throw
  /// `HandedOver`, and all that is left to do is `close()`.
  bool is_handed_over() const;
  const std::string& name() const;
  HeapStats stats() const;
  /// Takes time in proportion to what is resident.
  Residency residency() const;

  /// What typed roots and pointers are built on.
  ObjectSpace root_space(std::string_view name, std::string_view tag);
  ObjectSpace temporary_space();
  ObjectSpace objects() const;

 private:
  friend class Loop;

  explicit Heap(std::shared_ptr<runtime::OpenHeap> heap);
  /// Both throw unless this process has the heap open, and `owned` also if it has been fenced.
  runtime::OpenHeap& opened() const;
  runtime::OpenHeap& owned() const;
  void close_quietly() noexcept;
  /// Leaves this handle empty.
  std::shared_ptr<runtime::OpenHeap> take() noexcept;
  std::uint64_t collect_and_close(Keep keep);
  ObjectId make_bytes(std::string_view bytes, ObjectId near);
  ObjectId root_object(std::string_view name, std::string_view tag, std::string_view initial);

  template <class Root>
  static void open_owner(Heap& heap, std::string_view name) {
    if constexpr (Container<Root>) {
      detail::for_container<Root>(heap.root_space(name, Root::type_tag()));
    } else {
      heap.root<Root>(name);
    }
  }

  std::shared_ptr<runtime::OpenHeap> heap_;
  /// The same, for calls that overlap a close. It is used atomically.
  mutable runtime::OpenHeap* address_ = heap_.get();
};

}  // namespace farheap
