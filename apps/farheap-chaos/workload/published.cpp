#include "workload/published.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <optional>
#include <string_view>
#include <thread>
#include <utility>

#include "base/clock.hpp"
#include "base/file_descriptor.hpp"
#include "base/system_error.hpp"
#include "base/units.hpp"
#include "check/report.hpp"
#include "farheap/farheap.hpp"
#include "workload/dice.hpp"

namespace farheap::chaos {
namespace {

using namespace std::chrono_literals;
using PublishedMap = HashMap<std::uint32_t, std::string>;
using PublishedNumbers = Vector<std::uint64_t>;

constexpr std::uint32_t kPublishedKeys = 2000;
constexpr std::uint32_t kMostReadWidth = 8;

/// A seventh of the keys are absent, and a few values are too large for a datagram.
std::optional<std::string> published_value(std::uint64_t build, std::uint32_t key) {
  if ((build + key) % 7 == 0) return std::nullopt;
  const std::size_t bytes = key % 500 == 1 ? 70 * kKiB : (build + key) % 300;
  const std::string part = fmt::format("{} {};", build, key);
  std::string value = part;
  while (value.size() < bytes) value += part;
  return value;
}

HeapOptions small_options() {
  return {.timeout = 10s, .runtime = Runtime({.budget_bytes = 32 * kMiB})};
}

class ReadersRecord {
 public:
  ReadersRecord(const std::filesystem::path& folder, std::string name)
      : name_(std::move(name)),
        file_(::open(readers_record_in(folder).c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC,
                     0644)) {}

  void note(std::string_view text) const {
    const std::string line = fmt::format("{} {}\n", name_, text);
    if (::write(file_.get(), line.data(), line.size()) != std::ssize(line))
      throw_errno("cannot append to the readers' record");
  }

  /// Repeats the step through the errors that a fault or a full pool explains, until any other.
  void repeat(FunctionRef<void()> step) const {
    const auto violate = [this](Violation kind, const Error& error) {
      note(fmt::format("violated {} {}", static_cast<int>(kind), error.what()));
    };
    while (true) {
      try {
        step();
      } catch (const Unavailable& error) {
        note(fmt::format("waited {}", error.what()));
      } catch (const WrongAnswer& error) {
        return violate(Violation::kTornValue, error);
      } catch (const DataLost& error) {
        return violate(Violation::kDataLost, error);
      } catch (const Fenced& error) {
        return violate(Violation::kWronglyFenced, error);
      } catch (const Error& error) {
        return violate(Violation::kUnexpectedError, error);
      }
    }
  }

  struct WrongAnswer : Error {
    using Error::Error;
  };

 private:
  std::string name_;
  FileDescriptor file_;
};

void publish_one(const ReadersRecord& record, const HeapOptions& options, Dice& dice) {
  const std::uint64_t build = dice.below(UINT32_MAX);
  Heap draft = Heap::open(fmt::format("{}-draft-{}", kPublishedTable, build), options);
  auto map = draft.root<PublishedMap>("map");
  auto numbers = draft.root<PublishedNumbers>("numbers");
  for (std::uint32_t key = 0; key < kPublishedKeys; ++key) {
    if (const std::optional<std::string> value = published_value(build, key)) map.put(key, *value);
    numbers.push_back(build + key);
  }
  const std::uint64_t version =
      draft.publish(kPublishedTable, {.read_width = dice.below(kMostReadWidth + 1)});
  record.note(fmt::format("published {} {}", version, build));
}

class OpenVersion {
 public:
  explicit OpenVersion(Heap opened) : heap_(std::move(opened)) {}

  const Heap& heap() const { return heap_; }
  std::uint64_t build() {
    if (!build_) build_ = numbers().at(0);
    return *build_;
  }

  /// Returns how many answers it has checked.
  std::size_t read_some(Dice& dice) {
    const auto map = heap_.root<PublishedMap>("map");
    if (dice.one_in(100)) return read_all(map);
    std::array<std::uint32_t, 16> keys{};
    for (std::uint32_t& key : keys) {
      key = dice.key(kPublishedKeys);
      if (!dice.one_in(4)) map.ref(key).evict();
    }
    expect(keys[0], map.get(keys[0]));
    const auto values = map.get_many(keys);
    for (std::size_t i = 0; i < keys.size(); ++i) expect(keys[i], values[i]);
    numbers().evict(keys[1]);
    if (numbers().at(keys[1]) != build() + keys[1]) fail(fmt::format("element {}", keys[1]));
    return keys.size() + 2;
  }

 private:
  PublishedNumbers numbers() { return heap_.root<PublishedNumbers>("numbers"); }

  std::size_t read_all(const PublishedMap& map) {
    std::array<std::optional<std::string>, kPublishedKeys> listed;
    std::uint64_t count = 0;
    for (const auto& [key, value] : map) {
      if (key >= kPublishedKeys || listed.at(key)) fail(fmt::format("the listing of key {}", key));
      listed.at(key) = value;
      ++count;
    }
    for (std::uint32_t key = 0; key < kPublishedKeys; ++key) expect(key, listed.at(key));
    if (map.size() != count || numbers().size() != kPublishedKeys) fail("a size");
    return kPublishedKeys;
  }

  void expect(std::uint32_t key, const std::optional<std::string>& value) {
    if (value != published_value(build(), key))
      fail(fmt::format("key {}, which reads as {:.40}", key, value.value_or("absent")));
  }
  [[noreturn]] void fail(std::string_view what) {
    throw ReadersRecord::WrongAnswer(
        fmt::format("version {} of build {} is wrong in {}", heap_.version(), build(), what));
  }

  Heap heap_;
  std::optional<std::uint64_t> build_;
};

}  // namespace

std::filesystem::path readers_record_in(const std::filesystem::path& folder) {
  return folder / "readers.record";
}

void run_publisher(const std::filesystem::path& folder, const std::string& name,
                   std::uint64_t seed) {
  const ReadersRecord record(folder, name);
  const HeapOptions options = small_options();
  Dice dice(seed, 0);
  record.repeat([&] {
    try {
      publish_one(record, options, dice);
    } catch (const OutcomeUnknown&) {  // NOLINT(bugprone-empty-catch)
    } catch (const PoolFull&) {        // NOLINT(bugprone-empty-catch)
    }
    std::this_thread::sleep_for(dice.between(200, 3000) * 1ms);
  });
}

void run_reader(const std::filesystem::path& folder, const std::string& name, std::uint64_t seed) {
  const ReadersRecord record(folder, name);
  const HeapOptions options = small_options();
  Dice dice(seed, 0);
  std::optional<OpenVersion> open;
  Instant look_at;
  record.repeat([&] {
    if (!open || Clock::now() >= look_at) {
      record.note("asks");
      // If this fails, it reads on in the version that it has.
      look_at = Clock::now() + options.timeout + 1s;
      std::optional<Heap> newer =
          open ? open->heap().open_newer() : Heap::open_published(kPublishedTable, options);
      if (newer && open) open->read_some(dice);  // With both open.
      if (newer) open.emplace(std::move(*newer));
      record.note(fmt::format("opened {} {}", open->heap().version(), open->build()));
      look_at = Clock::now() + dice.between(100, 6000) * 1ms;
    }
    std::size_t count = 0;
    for (int query = 0; query < 20; ++query) {
      count += open->read_some(dice);
      std::this_thread::sleep_for(5ms);
    }
    record.note(fmt::format("read {}", count));
  });
}

}  // namespace farheap::chaos
