#include "scenarios/readers/table.hpp"

#include <algorithm>
#include <array>
#include <optional>
#include <thread>
#include <utility>

#include "job/content.hpp"

namespace farheap::bench::readers {
namespace {

constexpr std::size_t kValueBytes = 256;

}  // namespace

void Shape::declare(Flags& flags) {
  flags.add("--readers", readers, "Processes");
  flags.add("--rate", queries_per_s, "Queries of 16 keys a second, for each reader; 0 is flat out");
  flags.add_bytes("--data", data_bytes, "The table's values");
  flags.add_bytes("--budget", budget_bytes, "Each process's local memory");
}

std::uint64_t Shape::key_count() const {
  return std::max<std::uint64_t>(data_bytes / kValueBytes, 1);
}

void fill_table(Heap& heap, const Shape& shape, std::uint64_t version) {
  auto table = heap.root<HashMap<std::uint64_t, std::string>>(kTableName);
  std::string value(kValueBytes, '\0');
  for (std::uint64_t rank = 0; rank < shape.key_count(); ++rank) {
    fill_content(value, scatter(rank) + version);
    table.put(scatter(rank), value);
  }
}

Reader::Reader(Heap heap, const Shape& shape, std::uint64_t seed)
    : heap_(std::move(heap)),
      table_(heap_.root<Table>(kTableName)),
      queries_per_s_(shape.queries_per_s),
      ranks_(shape.key_count(), 0.99),
      random_(seed) {}

void Reader::query() {
  std::array<std::uint64_t, 16> keys{};
  for (std::uint64_t& key : keys) key = scatter(ranks_.draw(random_));
  const Instant began = Clock::now();
  const auto values = table_.get_many(keys);
  latency_.record(Clock::now() - began);
  const std::uint64_t expected = version();
  for (std::size_t i = 0; i < keys.size(); ++i) {
    const std::string value = values[i].value_or("");
    if (value.size() != kValueBytes || !content_matches(value, keys[i] + expected)) ++wrong_;
  }
  reads_ += keys.size();
}

void Reader::pause() {
  if (queries_per_s_ > 0)
    std::this_thread::sleep_for(from_seconds(random_.exponential(1 / queries_per_s_)));
}

bool Reader::switch_to_newer() {
  std::optional<Heap> newer = heap_.open_newer();
  if (!newer) return false;
  table_ = newer->root<Table>(kTableName);
  heap_ = std::move(*newer);
  return true;
}

std::uint64_t Reader::version() const { return std::max<std::uint64_t>(heap_.version(), 1); }

Report Reader::report() const {
  return latency_.report().set("reads", reads_).set("wrong", wrong_).set("version", version());
}

void add_reader(Report& all, const Report& reader) {
  for (const char* sum : {"reads", "wrong"})
    all.set(sum, static_cast<std::uint64_t>(all.number(sum) + reader.number(sum)));
  all.set("worst_readers_p99_us",
          std::max(all.number("worst_readers_p99_us"), reader.number("p99_us")))
      .set("max_us", std::max(all.number("max_us"), reader.number("max_us")));
}

}  // namespace farheap::bench::readers
