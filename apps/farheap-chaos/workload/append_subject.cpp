// Strings that grow in place by `append`, in a `HashMap` and behind `Ptr`s.
//
// A string is a run of records, each of which names the one before, and its token is that of the
// last. So an append that was lost, repeated or made to an old copy tears it.
#include <array>
#include <cstring>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "farheap/hash_map.hpp"
#include "farheap/task.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kAppendKeys = 1000;
/// The first keys are `Ptr`s, and the rest are in the map.
constexpr std::uint32_t kAppendedPointers = 4;
/// The first keys grow past what a datagram carries.
constexpr std::uint32_t kLongKeys = 8;
constexpr std::size_t kLongBytes = 200'000;
constexpr std::size_t kShortBytes = 3000;

std::size_t record_value_bytes(Token token) { return 16 + token * 7 % 500; }

std::string make_record(Key key, Token previous, Token token) {
  std::string record(sizeof previous, '\0');
  std::memcpy(record.data(), &previous, sizeof previous);
  return record + make_value(key, token, record_value_bytes(token));
}

Token last_record(Key key, std::string_view records) {
  Token last = kAbsent;
  while (records.size() > sizeof last) {
    const Token token = claimed_token(records.substr(sizeof last));
    const std::string record = make_record(key, last, token);
    if (token == kAbsent || !records.starts_with(record)) return kTorn;
    records.remove_prefix(record.size());
    last = token;
  }
  return records.empty() ? last : kTorn;
}

class AppendSubject final : public Subject {
 public:
  AppendSubject(Heap& heap, Recorder& recorder)
      : Subject(recorder, Container::kAppends, kAppendKeys),
        map_(heap.root<HashMap<std::uint32_t, std::string>>("appends")) {
    for (std::uint32_t index = 0; index < kAppendedPointers; ++index)
      pointers_.push_back(heap.root<std::string>("appends " + std::to_string(index)));
  }

 private:
  struct End {
    Token token = kAbsent;
    std::size_t bytes = 0;
  };
  /// Writers remember where a string ends, so that an append can meet one that is remote.
  struct Writer {
    Mutex mutex;
    std::optional<End> end;
  };

  void step(Key key, Dice& dice) override {
    const std::uint32_t roll = dice.below(100);
    if (roll < 25) {
      read(key);
    } else if (roll < 90) {
      append(key);
    } else if (key.index < kAppendedPointers) {
      save(key, pointers_[key.index], dice);
    } else {
      save(key, map_.ref(key.index), dice);
    }
  }

  Seen look_up(Key key) override { return end_of(key).token; }

  End end_of(Key key) {
    const ReadGuard<std::string> value =
        key.index < kAppendedPointers ? pointers_[key.index].read() : map_.find(key.index);
    return value ? End{last_record(key, *value), (*value).size()} : End{};
  }

  void append(Key key) {
    Writer& writer = writers_.at(key.index);
    const std::unique_lock lock(writer.mutex, std::try_to_lock);
    if (!lock) return;
    recorder().call(Call::kUpdate, key, [&](Token token) {
      const End old = writer.end ? *writer.end : end_of(key);
      const bool starts_again = old.bytes > (key.index < kLongKeys ? kLongBytes : kShortBytes);
      const std::string record = make_record(key, starts_again ? kAbsent : old.token, token);
      if (key.index < kAppendedPointers) {
        starts_again ? pointers_[key.index].store(record) : pointers_[key.index].append(record);
      } else {
        starts_again ? map_.put(key.index, record) : map_.append(key.index, record);
      }
      writer.end = End{token, (starts_again ? 0 : old.bytes) + record.size()};
      return Seen(old.token);
    });
  }

  HashMap<std::uint32_t, std::string> map_;
  std::vector<Ptr<std::string>> pointers_;
  std::array<Writer, kAppendKeys> writers_;
};

}  // namespace

std::unique_ptr<Subject> open_appends(Heap& heap, Recorder& recorder) {
  return std::make_unique<AppendSubject>(heap, recorder);
}

}  // namespace farheap::chaos
