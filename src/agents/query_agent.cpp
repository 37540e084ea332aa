#include "agents/query_agent.hpp"

#include <algorithm>
#include <utility>

#include "agents/evaluator.hpp"
#include "agents/reducer.hpp"
#include "agents/row_group.hpp"

namespace farheap::agents {
namespace {

constexpr std::size_t kMaxResultBytes = std::size_t{4} << 20;
/// Enough to make the cost of starting a piece small, and little enough for one slice to encode.
constexpr std::size_t kGatheredBytes = std::size_t{24} << 10;
/// About a millisecond of work.
constexpr std::size_t kMaxCellsAnObject = std::size_t{1} << 20;
constexpr std::size_t kMaxBytesAnObject = std::size_t{24} << 20;
/// A result has spare capacity, and is copied to be cut into groups and again to be encoded.
constexpr std::size_t kResultCopies = 4;
/// What a group-by's table or a top-k's order keeps for a row, beside its cells.
constexpr std::size_t kReducerBytesARow = 64;

/// The input columns that are the plan's outputs, if that is all that the plan does.
std::vector<std::uint32_t> plain_projection(const Plan& plan) {
  if (plan.layout.shape != Shape::kRowGroups || plan.rows || !plan.filters.empty() ||
      !std::holds_alternative<Select>(plan.reduction)) {
    return {};
  }
  std::vector<std::uint32_t> columns;
  for (const Register output : plan.outputs) {
    const auto column = static_cast<std::uint32_t>(plan.program[output].number);
    if (plan.program[output].op != Op::kLoad || std::ranges::count(columns, column) > 0) return {};
    columns.push_back(column);
  }
  return columns;
}

class QueryAgent final : public SelectiveAgent {
 public:
  QueryAgent(Plan plan, bool may_decline)
      : plan_(std::move(plan)),
        may_decline_(may_decline),
        projection_(plain_projection(plan_)),
        evaluator_(plan_),
        reducer_(make_reducer(plan_)) {
    if (plan_.layout.shape == Shape::kRowGroups && plan_.layout.chunk_records > 1 && !reducer_) {
      gathered_ = empty_columns(plan_.output_types());
    }
  }

  void feed(std::string_view key, std::string_view value) override {
    take_in(
        key, value, [&] { return evaluator_.reader().feed(key, value); },
        [](std::size_t /*bytes*/) { return true; });
  }
  bool feed_stored(std::string_view key, StoredValue& value, MayUse may_use) override {
    if (!may_use(held_bytes())) return false;
    take_in(key, value, [&] { return evaluator_.reader().feed_stored(key, value); }, may_use);
    return true;
  }
  void prefetch(StoredValue& value) override {
    if (projection_.empty()) return evaluator_.prefetch(value);
    ahead_.restart();
    prefetch_columns(value, projection_, ahead_);
    ahead_.step();
  }

  std::size_t result_bytes() const override {
    return bytes_ + decoded_bytes(gathered_) + (reducer_ ? reducer_->memory_bytes() : 0);
  }

  std::string finish() override {
    if (evaluator_.reader().drain()) process_block("");
    if (reducer_) add_rows("", borrow(reducer_->take()));
    if (!gathered_.empty()) add_rows("", borrow(gathered_));
    return protocol::encode(partial_);
  }

 private:
  template <class Value, class FeedReader>
  void take_in(std::string_view key, Value& value, FeedReader feed_reader, MayUse may_use) {
    const std::uint64_t limit = std::min<std::uint64_t>(plan_.max_result_bytes, kMaxResultBytes);
    if (may_decline_ && (value.size() > kMostJoinedBytes || result_bytes() >= limit)) {
      return decline(key);
    }
    if (!projection_.empty()) {
      if (!may_use(held_bytes() + kResultCopies * value.size())) return decline(key);
      add_piece(key, RowGroup(value).project(projection_));
    } else if (plan_.layout.shape == Shape::kEntries) {
      // The entry is copied as it is fed, into a block that may end with it.
      const BlockSize block{kEntryBlockRows, kEntryBlockBytes + key.size() + value.size()};
      if (!affords(block, may_use)) return decline(key);
      if (feed_reader()) process_block("");
    } else if (feed_reader()) {
      const BlockSize block = evaluator_.block_size();
      const bool slow = block.rows * evaluator_.cells_a_row() > kMaxCellsAnObject;
      if ((may_decline_ && slow) || !affords(block, may_use)) return decline(key);
      process_block(key);
    }
    ++partial_.objects_read;
    partial_.bytes_read += value.size();
  }

  std::size_t held_bytes() const {
    return evaluator_bytes_ + overhead_bytes_ + kResultCopies * result_bytes();
  }

  bool affords(BlockSize block, MayUse may_use) {
    if (!may_decline_) return true;
    const PlanCost& cost = evaluator_.cost();
    std::size_t working = 2 * cost.evaluator_bytes(block);             // Buffers grow by doubling.
    if (cost.loaded_text_bytes(block) > 0) working += kRegisterBytes;  // Kept from earlier blocks.
    if (plan_.layout.shape == Shape::kEntries) {
      working +=
          2 * (block.rows * plan_.program.size() * kCellBytes + cost.loaded_text_bytes(block));
    }
    const std::size_t growth =
        kResultCopies * (cost.output_bytes(block) + block.rows * kReducerBytesARow);
    if (working + growth > kMaxBytesAnObject) return false;
    const std::size_t more = working - std::min(working, evaluator_bytes_);
    if (!may_use(held_bytes() + more + growth)) return false;
    evaluator_bytes_ += more;
    return true;
  }

  void process_block(std::string_view key) {
    evaluator_.for_each_slice([&] { process_slice(key); });
  }

  void process_slice(std::string_view key) {
    if (reducer_) return reducer_->add(evaluator_);
    if (gathered_.empty()) return add_rows(key, evaluator_.outputs());
    append_all(gathered_, evaluator_.outputs());
    if (decoded_bytes(gathered_) < kGatheredBytes) return;
    add_rows("", borrow(gathered_));
    clear_rows(gathered_);
  }

  void add_rows(std::string_view key, Rows rows) {
    for (EncodedGroup& group : encoder_.encode_all(rows)) add_piece(key, std::move(group.bytes));
  }

  void add_piece(std::string_view key, std::string group) {
    bytes_ += key.size() + group.size();
    overhead_bytes_ += 2 * sizeof(Piece) + group.capacity() - group.size();
    partial_.pieces.push_back({std::string(key), std::move(group)});
  }

  void decline(std::string_view key) {
    bytes_ += key.size();
    overhead_bytes_ += 2 * sizeof(std::string);
    partial_.declined.emplace_back(key);
  }

  Plan plan_;
  bool may_decline_;
  std::vector<std::uint32_t> projection_;
  PrefetchQueue ahead_;
  Evaluator evaluator_;
  std::unique_ptr<Reducer> reducer_;
  /// Rows that wait to share a piece. It has no columns unless the plan allows that.
  Columns gathered_;
  GroupEncoder encoder_;
  Partial partial_;
  std::size_t bytes_ = 0;
  std::size_t overhead_bytes_ = 0;   // What `partial_` takes beyond those.
  std::size_t evaluator_bytes_ = 0;  // The most that it has needed.
};

}  // namespace

// Any list decodes to several times its size. Instructions and outputs cost more, but are few.
std::size_t query_start_bytes(std::size_t argument_bytes) {
  return 16 * argument_bytes + std::min(128 * argument_bytes, kMaxInstructions * 1024);
}

std::unique_ptr<Agent> start_query_agent(std::string_view arguments) {
  std::optional<Plan> plan = protocol::decode<Plan>(arguments);
  if (!plan || !is_valid(*plan)) {
    throw InvalidArgument("the query's plan is malformed; do client and server versions match?");
  }
  return std::make_unique<QueryAgent>(std::move(*plan), true);
}

std::unique_ptr<Agent> start_local_query(const Plan& plan) {
  return std::make_unique<QueryAgent>(plan, false);
}

}  // namespace farheap::agents
