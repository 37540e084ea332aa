// A `Vector` of `UniqueField`s, whose objects are replaced, and moved to and from a map's fields.
//
// A key's value is what its element leads to. Nothing flushes between the halves of a move, so a
// crash can leave an object in both places. Freeing it through one must not rob the other.
#include <array>
#include <mutex>
#include <string>
#include <tuple>

#include "farheap/hash_map.hpp"
#include "farheap/task.hpp"
#include "farheap/unique_ptr.hpp"
#include "farheap/vector.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kFieldKeys = 3000;

class FieldSubject final : public Subject {
 public:
  FieldSubject(Heap& heap, Recorder& recorder)
      : Subject(recorder, Container::kFields, kFieldKeys),
        heap_(heap),
        slots_(heap.root<Vector<Field>>("fields")),
        spares_(heap.root<HashMap<std::uint32_t, Field>>("spare fields")) {
    if (slots_.size() == kFieldKeys) return;
    slots_.resize(kFieldKeys);
    heap.flush();
  }

 private:
  using Field = UniqueField<std::string>;
  using Object = UniquePtr<std::string>;
  struct Abandoned {};

  void step(Key key, Dice& dice) override {
    // A look-up follows a bare pointer, which keeps no object from being freed.
    const std::scoped_lock lock(locks_.at(key.index % locks_.size()));
    const std::uint32_t roll = dice.below(100);
    if (roll < 35) {
      read(key);
    } else if (roll < 55) {
      recorder().call(Call::kPut, key,
                      [&](Token token) { return reset(key, make(key, token), dice.one_in(4)); });
    } else if (roll < 63) {
      move_to_spare(key);
    } else if (roll < 70) {
      copy_to_spare(key);
    } else if (roll < 85) {
      recorder().act(Call::kPut, key, [&](Token token) { swap_in(key, make(key, token)); });
    } else if (roll < 92) {
      recorder().act(Call::kOther, key, [&](Token) { reset_spare(key, nullptr); });
    } else if (roll < 94) {
      recorder().act(Call::kSave, key, [&](Token) { slots_.evict(key.index); });
    } else {
      recorder().act(Call::kOther, key, [&](Token) { spares_.ref(key.index).evict(); });
    }
  }

  Seen look_up(Key key) override {
    const Token spare = follow(key, spares_.get(key.index).value_or(Field()).get());
    return spare == kTorn || spare == kDangling ? spare : follow(key, slots_.at(key.index).get());
  }

  Object make(Key key, Token token) {
    return farheap::make_unique<std::string>(heap_, make_value(key, token));
  }

  // An update that throws must keep the old object.
  Seen reset(Key key, Object object, bool abandons) {
    try {
      slots_[key.index].update([&](Field& field) {
        field.reset(std::move(object));
        if (abandons) throw Abandoned();
      });
      return kAbsent;
    } catch (const Abandoned&) {
      return std::nullopt;
    }
  }

  void reset_spare(Key key, Object object) {
    spares_.update(key.index, [&](Field& spare) { spare.reset(std::move(object)); });
  }

  void move_to_spare(Key key) {
    Object old;
    const Outcome outcome = recorder().act(Call::kPut, key, [&](Token token) {
      Object object = make(key, token);
      slots_[key.index].update([&](Field& field) { old = field.exchange(std::move(object)); });
    });
    if (outcome != Outcome::kOk) {
      std::ignore = old.release();  // The element still owns it.
      return;
    }
    recorder().act(Call::kOther, key, [&](Token) { reset_spare(key, std::move(old)); });
  }

  // For a while only the copy keeps the old object.
  void copy_to_spare(Key key) {
    Field copy;
    const Outcome outcome = recorder().act(Call::kPut, key, [&](Token token) {
      copy = slots_.at(key.index);
      reset(key, make(key, token), /*abandons=*/false);
    });
    if (outcome == Outcome::kOk)
      recorder().act(Call::kOther, key, [&](Token) { spares_.put(key.index, copy); });
  }

  void swap_in(Key key, Object object) {
    reset_spare(key, std::move(object));
    spares_.update(key.index, [&](Field& spare) {
      slots_[key.index].update([&](Field& field) { swap(field, spare); });
    });
  }

  Heap& heap_;
  Vector<Field> slots_;
  HashMap<std::uint32_t, Field> spares_;
  std::array<Mutex, 256> locks_;
};

}  // namespace

std::unique_ptr<Subject> open_fields(Heap& heap, Recorder& recorder) {
  return std::make_unique<FieldSubject>(heap, recorder);
}

}  // namespace farheap::chaos
