// A few hot values that swing between 16 B and 300 kB, while the threads that write them flush.
//
// They never cool, so only a flush saves them, and each flush meets objects that change size under
// it and other flushes that overlap it.
#include <algorithm>
#include <string>

#include "farheap/hash_map.hpp"
#include "farheap/task.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kSwingKeys = 6;

std::size_t swung_bytes(Token token) {
  return (std::size_t{16} << (token % 15)) + token % 7 * (token % 15) * 400;
}

Token swung_token(Key key, std::string_view value) {
  return token_of(key, value, swung_bytes(claimed_token(value)));
}

class SwingSubject final : public Subject {
 public:
  SwingSubject(Heap& heap, Recorder& recorder)
      : Subject(recorder, Container::kSwings, kSwingKeys),
        heap_(heap),
        map_(heap.root<HashMap<std::uint32_t, std::string>>("swings")) {
    lies_in(map_.space());
  }

 private:
  void step(Key key, Dice& dice) override {
    const std::uint32_t roll = dice.below(200);
    if (roll < 20) {
      read(key);
    } else if (roll < 40) {
      recorder().act(Call::kPut, key, [&](Token token) {
        map_.put(key.index, make_value(key, token, swung_bytes(token)));
      });
    } else if (roll < 60) {
      recorder().call(Call::kUpdate, key, [&](Token token) { return resize(key, token); });
    } else if (roll < 63) {
      recorder().act(Call::kErase, key, [&](Token) { map_.discard(key.index); });
    } else if (roll < 65) {
      recorder().act(Call::kFlush, {}, [&](Token) { heap_.flush(); });
    }
  }

  Seen look_up(Key key) override {
    const ReadGuard<std::string> value = map_.find(key.index);
    return value ? swung_token(key, *value) : kAbsent;
  }

  // It gives way between the change of size and the new bytes.
  Seen resize(Key key, Token token) {
    WriteGuard<std::string> guard = map_.find_for_write(key.index);
    if (!guard) return std::nullopt;
    const Token seen = swung_token(key, {(*guard).data(), (*guard).size()});
    guard.resize(swung_bytes(token));
    yield();
    std::ranges::copy(make_value(key, token, swung_bytes(token)), (*guard).begin());
    return seen;
  }

  Heap& heap_;
  HashMap<std::uint32_t, std::string> map_;
};

}  // namespace

std::unique_ptr<Subject> open_swings(Heap& heap, Recorder& recorder) {
  return std::make_unique<SwingSubject>(heap, recorder);
}

}  // namespace farheap::chaos
