// A container under test, seen as numbered keys that each hold one value.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/clock.hpp"
#include "farheap/heap.hpp"
#include "workload/client.hpp"
#include "workload/dice.hpp"
#include "workload/recorder.hpp"

namespace farheap::chaos {

class Subject {
 public:
  Subject(Recorder& recorder, Container container, std::uint32_t keys)
      : recorder_(recorder), container_(container), keys_(keys) {}
  Subject(const Subject&) = delete;
  Subject& operator=(const Subject&) = delete;
  virtual ~Subject() = default;

  /// Makes a random call or a few. Thread-safe.
  void step(Dice& dice) { step(key_at(dice.key(keys_)), dice); }
  /// Reads every key that it has time for, while nothing else runs.
  virtual void audit(Instant until);
  /// Runs once, before an owner's first step.
  virtual void prepare() {}
  /// Runs beside the steps on a thread of its own, which no other subject's miss can hold up.
  virtual void watch(Dice /*dice*/, FunctionRef<bool()> /*running*/) {}

 protected:
  virtual void step(Key key, Dice& dice) = 0;
  virtual Seen look_up(Key key) = 0;

  /// For a container that keeps each key in one object, under the key's index. `DataLost` is then
  /// right only if that object's shard is lost.
  void lies_in(const ObjectSpace& space);

  virtual void read(Key key);
  /// A read that takes many misses, and so is not held to the time limit of one.
  void read_long(Key key);
  /// Evicts what `reference` names, or asks whether it has been evicted.
  template <class Reference>
  void save(Key key, const Reference& reference, Dice& dice) {
    recorder_.call(Call::kSave, key, [&](Token) -> Seen {
      if (dice.one_in(3)) {
        reference.evict();
      } else if (reference.is_local()) {
        return std::nullopt;
      }
      return kAbsent;
    });
  }
  template <class Sequence>
  static void evict_end(const Sequence& sequence, bool is_front) {
    if constexpr (requires { sequence.at(0); }) {
      sequence.evict(is_front ? 0 : sequence.size() - 1);
    } else {
      sequence.evict(is_front ? sequence.begin() : --sequence.end());
    }
  }
  /// Records a scan. `body` reports each key that it finds, and the rest count as absent.
  void scan(FunctionRef<void(FunctionRef<void(Key, Token)> found)> body);

  Key key_at(std::uint32_t index) const { return {container_, index & Key::kMaxIndex}; }
  std::uint32_t keys() const { return keys_; }
  Recorder& recorder() const { return recorder_; }

 private:
  Recorder& recorder_;
  Container container_;
  std::uint32_t keys_;
};

std::uint32_t shard_holding(const ObjectSpace& space, std::string_view key);

/// The token of the value that `pointer` leads to, `kAbsent` if it is null, or `kDangling`.
Token follow(Key key, Ptr<std::string> pointer);

/// Each opens its roots, and throws what that throws.
std::unique_ptr<Subject> open_map(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_pointers(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_owners(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_vector(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_cache(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_queues(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_lists(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_frames(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_fields(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_piles(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_orders(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_sizes(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_swings(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_locals(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_guards(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_expiries(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_young(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_clears(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_appends(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_groups(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_tree(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_visits(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_linked(Heap& heap, Recorder& recorder);
std::unique_ptr<Subject> open_bulk(Heap& heap, Recorder& recorder, const BulkOptions& options);

}  // namespace farheap::chaos
