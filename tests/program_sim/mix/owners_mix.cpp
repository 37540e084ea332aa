// Values with owning fields, which move within a map, and between it and a queue. The model follows
// the map's values. No field may dangle, or lead to another object than the one that it was given.
#include <absl/strings/match.h>

#include "farheap/hash_map.hpp"
#include "farheap/queue.hpp"
#include "farheap/shared_ptr.hpp"
#include "program_sim/mix/keyed_mix.hpp"

namespace farheap::sim {
namespace {

struct Holder {
  Tag tag = kAbsent;
  Tag unique_tag = kAbsent;
  Tag shared_tag = kAbsent;
  UniqueField<std::string> unique;
  SharedField<std::string> shared;
};

class OwnersMix final : public KeyedMix {
 public:
  explicit OwnersMix(const MixSetting& setting)
      : KeyedMix(setting, 8),
        map_(heap().root<HashMap<Key, Holder>>(setting.name + "/map")),
        queue_(heap().root<Queue<Holder>>(setting.name + "/queue")) {
    allow_migration<decltype(map_)>(setting.name + "/map", kCopyEntries);
    add_step(5, [this] { read(any_key()); });
    add_step(6, [this] { put(any_key(), new_tag()); });
    add_step(2, [this] { erase(any_key()); });
    add_step(4, [this] { move_unique(any_key()); });
    add_step(4, [this] { share(any_key()); });
    add_step(3, [this] { move_to_queue(any_key()); });
    add_step(3, [this] { move_from_queue(any_key()); });
    add_step(3, [this] { hand_over_in_update(any_key()); });
    add_step(2, [this] { hand_over_in_failing_update(any_key()); });
    add_step(5, [this] { follow_copy(any_key()); });
    add_step(4, [this] { move_through_copy(any_key()); });
    add_step(2, [this] { swap_into_failing_update(any_key(), new_tag()); });
    add_step(2, [this] { swap_copy_into_failing_update(any_key(), any_key()); });
    add_step(3, [this] { attempt("pop", [&] { (void)queue_.pop_back(); }); });
    add_step(1, [this] { attempt("clear the queue", [&] { queue_.clear(); }); });
    add_lone_step(1, [this] { call("clear", clears, [&] { return map_.clear(), kDone; }); });
    add_step(5, [this] { attempt("evict", [&] { evict(any_key()); }); });
  }

 private:
  Tag follow(const Holder& holder) {
    require((holder.unique ? tag_in(holder.unique.load()) : kAbsent) == holder.unique_tag,
            "a unique field has the wrong object");
    require((holder.shared ? tag_in(holder.shared.load()) : kAbsent) == holder.shared_tag,
            "a shared field has the wrong object");
    return holder.tag;
  }
  Tag follow(Key key) {
    const auto guard = map_.find(key);
    return guard ? follow(*guard) : kAbsent;
  }
  State read_all() override {
    for (const Holder& holder : queue_.scan()) follow(holder);
    State seen;
    for (Key key = 0; key < keys(); ++key) seen.push_back(follow(key));
    return seen;
  }

  void read(Key key) {
    call(fmt::format("follow {}", key), reads(key), [&] { return follow(key); });
  }
  void put(Key key, Tag tag) {
    call(fmt::format("put {} {}", key, tag), writes(key, tag), [&] {
      auto unique = farheap::make_unique<std::string>(heap(), text_of(tag));
      auto shared = farheap::make_shared<std::string>(heap(), text_of(revised(tag)));
      map_.put(key, Holder{tag, tag, revised(tag), std::move(unique), std::move(shared)});
      return kDone;
    });
  }
  void erase(Key key) {
    call(fmt::format("erase {}", key), erases(key), [&]() -> Answer { return map_.erase(key); });
  }
  bool update(const std::string& what, Key key, FunctionRef<void(Holder&)> change) {
    const Tag tag = new_tag();
    return call(fmt::format("{} {} {}", what, key, tag), exchanges(key, tag), [&] {
      return map_.update(key, [&](Holder& holder) {
        change(holder);
        return std::exchange(holder.tag, tag);
      });
    });
  }
  void move_unique(Key from) {
    UniquePtr<std::string> moving;
    Tag tag = kAbsent;
    const auto take_out = [&](Holder& holder) {
      moving = holder.unique.exchange(nullptr);
      tag = std::exchange(holder.unique_tag, kAbsent);
    };
    if (update("take the unique object of", from, take_out) && !one_in(4)) {
      update("give the unique object to", any_key(), [&](Holder& holder) {
        holder.unique.reset(std::move(moving));
        holder.unique_tag = tag;
      });
    }
    attempt("drop a unique owner", [&] { moving = nullptr; });
  }
  // Others may pop the object and drop it while the update is still open.
  void hand_over(Holder& holder) {
    const Tag tag = std::exchange(holder.unique_tag, kAbsent);
    queue_.push_back(Holder{new_tag(), tag, kAbsent, holder.unique.exchange(nullptr), {}});
    linger();
  }
  void hand_over_in_update(Key from) {
    update("queue the unique object of", from, [&](Holder& holder) { hand_over(holder); });
  }
  // The object then has two owners, and may be left for `Heap::collect`.
  void hand_over_in_failing_update(Key from) {
    model().may_have_leaked = true;
    abandon(fmt::format("queue the unique object of {}, and throw", from), [&] {
      map_.update(from, [&](Holder& holder) {
        hand_over(holder);
        throw GivenUp{};
      });
    });
  }
  void share(Key from) {
    SharedPtr<std::string> local;
    Tag tag = kAbsent;
    const auto copy_out = [&](Holder& holder) {
      local = holder.shared.share();
      tag = holder.shared_tag;
    };
    if (update("share the object of", from, copy_out)) {
      update("share the object with", any_key(), [&](Holder& holder) {
        holder.shared.reset(local);
        holder.shared_tag = tag;
      });
    }
    attempt("use a shared owner", [&] {
      require(!local || tag_in(local.load()) == tag, "a shared owner has the wrong object");
    });
    attempt("drop a shared owner", [&] { local.reset(); });
  }
  std::optional<Holder> copy_of(Key key) {
    std::optional<Holder> copy;
    call(fmt::format("copy {}", key), reads(key), [&] {
      copy = map_.get(key);
      return copy ? copy->tag : kAbsent;
    });
    return copy;
  }
  // Whatever becomes of the element meanwhile.
  void follow_copy(Key key) {
    std::optional<Holder> copy = copy_of(key);
    if (!copy) return;
    one_in(3) ? erase(key) : linger();
    attempt("follow a copy", [&] { follow(Holder(std::move(*copy))); });
  }
  // Another thread may have taken the unique object first, or stored its own copy.
  void move_through_copy(Key from) {
    std::optional<Holder> copy = copy_of(from);
    if (!copy) return;
    if (!one_in(4)) erase(from);
    const Key to = any_key();
    const bool moves = one_in(2);
    copy->tag = new_tag();
    call(fmt::format("store a copy {} {}", to, copy->tag), writes(to, copy->tag), [&] {
      try {
        moves ? map_.update(to, [&](Holder& holder) { holder = std::move(*copy); })
              : map_.put(to, *copy);
        return kDone;
      } catch (const UsageError& error) {
        if (!absl::StrContains(error.what(), "has another owner")) throw;
        return kNotMade;
      }
    });
    attempt("drop a copy", [&] { copy.reset(); });
  }
  void swap_into_failing_update(Key key, Tag tag) {
    abandon(fmt::format("swap a value into {}, and throw", key), [&] {
      Holder local{tag, tag, kAbsent, farheap::make_unique<std::string>(heap(), text_of(tag)), {}};
      const Ptr<std::string> object = local.unique.get();
      try {
        map_.update(key, [&](Holder& holder) {
          std::swap(holder, local);
          throw GivenUp{};
        });
      } catch (const UsageError& error) {
        if (!absl::StrContains(error.what(), "could not give back")) throw;
        const UniquePtr<std::string> spared(object);
        require(tag_in(spared.load()) == tag, "a spared object has changed");
        std::rethrow_if_nested(error);
      } catch (const GivenUp&) {
        require(false, "an update said nothing of an object that it could not give back");
      }
    });
  }
  // The copy's object must outlast the update, however far its element's erasure has got.
  void swap_copy_into_failing_update(Key from, Key to) {
    std::optional<Holder> copy = copy_of(from);
    if (!copy || !copy->shared) return;
    const Ptr<std::string> object = copy->shared.get();
    const Tag tag = copy->shared_tag;
    if (!one_in(4)) erase(from);
    model().may_have_leaked = true;
    bool was_swapped = false;
    abandon(fmt::format("swap a copy into {}, and throw", to), [&] {
      try {
        map_.update(to, [&](Holder& holder) {
          std::swap(holder, *copy);
          was_swapped = true;
          throw GivenUp{};
        });
      } catch (const UsageError& error) {
        if (!absl::StrContains(error.what(), "could not give back")) throw;
        std::rethrow_if_nested(error);
      }
    });
    attempt("drop a copy", [&] { copy.reset(); });
    if (!was_swapped) return;
    linger();
    attempt("follow a spared object", [&] {
      require(object.exists() && tag_in(object.load()) == tag, "a failed update freed an object");
    });
  }
  void move_to_queue(Key key) {
    Owned<Holder> taken;
    call(fmt::format("take {}", key), exchanges(key, kAbsent), [&] {
      taken = map_.take(key);
      return taken ? taken->tag : kAbsent;
    });
    if (!taken) return;
    attempt("push", [&] {
      Owned<Holder> pushed = std::move(taken);
      follow(*pushed.get());
      queue_.push_back(*std::move(pushed));
    });
  }
  void move_from_queue(Key key) {
    Owned<Holder> taken;
    attempt("pop", [&] { taken = queue_.pop_front(); });
    if (!taken) return;
    call(fmt::format("put a popped value {} {}", key, taken->tag), writes(key, taken->tag),
         [&] { return map_.put(key, *std::move(taken)), kDone; });
  }
  void evict(Key key) {
    if (one_in(2)) return map_.ref(key).evict();
    const std::optional<Holder> copy = map_.get(key);
    if (copy && copy->unique) copy->unique.evict();
    if (copy && copy->shared) copy->shared.evict();
  }

  HashMap<Key, Holder> map_;
  Queue<Holder> queue_;
};

const ListedMix<OwnersMix> kOwners("owners");

}  // namespace
}  // namespace farheap::sim
