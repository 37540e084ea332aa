// Slots in a map that point to far objects, which are made, changed and freed all the time.
//
// A key's value is what its slot's pointer leads to. Nothing here flushes or evicts to order its
// writes, so only the library keeps a pointer from dangling after a crash.
#include <map>
#include <string>
#include <vector>

#include "farheap/hash_map.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kPointerKeys = 8000;

class PointerSubject final : public Subject {
 public:
  PointerSubject(Heap& heap, Recorder& recorder)
      : Subject(recorder, Container::kPointers, kPointerKeys),
        heap_(heap),
        slots_(heap.root<Slots>("pointers")) {}

  void audit(Instant until) override {
    Subject::audit(until);
    sweep();
  }

 private:
  using Pointer = Ptr<std::string>;
  using Slots = HashMap<std::uint32_t, Pointer>;

  void step(Key key, Dice& dice) override {
    const std::uint32_t roll = dice.below(100);
    if (roll < 40) {
      read(key);
    } else if (roll < 65) {
      recorder().act(Call::kPut, key, [&](Token token) { replace(key, token); });
    } else if (roll < 85) {
      recorder().call(Call::kUpdate, key, [&](Token token) { return update(key, token); });
    } else if (roll < 92) {
      recorder().act(Call::kErase, key, [&](Token) { replace(key, kAbsent); });
    } else if (roll < 96) {
      recorder().act(Call::kSave, key, [&](Token) { evict(key); });
    } else {
      // Saves the pointer without its object.
      recorder().act(Call::kOther, key, [&](Token) { slots_.ref(key.index).evict(); });
    }
  }

  Seen look_up(Key key) override {
    const ReadGuard<Pointer> slot = slots_.find(key.index);
    return slot ? follow(key, *slot) : kAbsent;
  }

  void replace(Key key, Token token) {
    Pointer made;
    if (token != kAbsent) {
      made = heap_.make<std::string>(make_value(key, token));
      recorder().call(Call::kMake, key, [&](Token) { return Seen(made.id().number); });
    }
    const Pointer old =
        slots_.update(key.index, [&](Pointer& slot) { return std::exchange(slot, made); });
    // The write has taken effect, so a failure to free must not become its outcome.
    recorder().act(Call::kOther, key, [&](Token) { free(old); });
  }

  // A group is sent at once, while the plain write that removed the pointer may never be.
  void free(Pointer pointer) {
    if (recorder().owner() % 3 != 0) return pointer.free();
    heap_.atomically([&](Group& group) { group.free(pointer); });
  }

  Seen update(Key key, Token token) {
    const ReadGuard<Pointer> slot = slots_.find(key.index);
    if (!slot || !*slot) return std::nullopt;
    try {
      return slot->update([&](std::string& value) {
        return token_of(key, std::exchange(value, make_value(key, token)));
      });
    } catch (const NotFound&) {
      return kDangling;
    }
  }

  // In this order: if the object is freed meanwhile, its slot has changed, and that is saved.
  void evict(Key key) {
    if (const Pointer pointer = slots_.get(key.index).value_or(nullptr)) pointer.evict();
    slots_.ref(key.index).evict();
  }

  // The heap's listing must have every object that a slot reaches. Crashes leave others, and those
  // of this subject are freed.
  void sweep() {
    scan([&](FunctionRef<void(Key, Token)> found) {
      std::map<ObjectId, Key> reached;
      for (const auto& [index, pointer] : slots_) {
        if (pointer) reached.emplace(pointer.id(), key_at(index));
      }
      std::vector<Pointer> orphans;
      heap_.for_each_object([&](ObjectId id, std::string_view bytes) {
        if (const auto slot = reached.find(id); slot != reached.end()) {
          found(slot->second, token_of(slot->second, bytes));
        } else if (is_value_in(Container::kPointers, bytes)) {
          orphans.emplace_back(id);
        }
      });
      for (const Pointer orphan : orphans) orphan.free();
    });
  }

  Heap& heap_;
  Slots slots_;
};

}  // namespace

std::unique_ptr<Subject> open_pointers(Heap& heap, Recorder& recorder) {
  return std::make_unique<PointerSubject>(heap, recorder);
}

}  // namespace farheap::chaos
