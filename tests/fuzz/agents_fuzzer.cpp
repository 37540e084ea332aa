// A server runs the query agent on plans and objects that any tenant may have written.
#include "agents/query_agent.hpp"
#include "agents/row_group.hpp"
#include "frame/query/binder.hpp"
#include "frame/query/job.hpp"
#include "fuzzer.hpp"
#include "protocol/checksum.hpp"

namespace farheap {
namespace {

/// A valid plan and object. Random bytes would seldom get past the first check, so the input is
/// taken as changes to these.
std::array<std::string, 2> make_valid_pair(int kind) {
  Batch batch({{"i", ColumnType::kInt64}, {"f", ColumnType::kFloat64}, {"s", ColumnType::kString}});
  // A group must be long to have checksums.
  const std::string text(kind % 2 == 0 ? 2 : 4096, 'b');
  for (int row = 0; row < 12; ++row) {
    batch.push_back(
        {row % 5 == 0 ? Cell{} : Cell(row * 300), row / 4.0, row % 2 == 0 ? "a" : text});
  }
  agents::Plan plan = frame::plain_job({.schema = batch.schema}, {}).plan;
  frame::Binder(batch.schema, plan)
      .add_filter(col("i") % 7 < col("f") || col("s").is_in({"a", "c", "d", "e"}));
  if (kind % 3 == 1) plan.reduction = agents::GroupBy{{agents::Fold::kSum, agents::Fold::kMax}};
  if (kind % 3 == 2) plan.reduction = agents::TopK{2, {{2}, {1}}};
  using enum detail::FieldEncoding;
  plan.layout = {static_cast<agents::Shape>(kind / 3),
                 {{false, kSigned, 0, 2}, {false, kFloat, 2, 4}, {false, kCharArray, 6, 3}},
                 1,
                 9};
  return {protocol::encode(plan),
          agents::GroupEncoder().encode_all(agents::borrow(batch.columns))[0].bytes};
}

}  // namespace

void fuzz(std::string_view input) {
  FuzzedDataProvider choices = choices_from(input);
  std::array<std::string, 2> pair = make_valid_pair(choices.ConsumeIntegralInRange(0, 8));
  while (choices.remaining_bytes() > 0) {
    std::string& bytes = pair[choices.ConsumeBool() ? 1 : 0];
    const auto at = choices.ConsumeIntegralInRange<std::size_t>(0, bytes.size() - 1);
    bytes[at] = choices.ConsumeIntegral<char>();
  }
  accepts([&] {
    const std::unique_ptr<Agent> agent = agents::start_query_agent(pair[0]);
    const std::string key(8, '\0');
    const std::string_view group = pair[1];
    agent->feed(key, group);
    agents::StoredValue value;
    value.reset(0, protocol::object_checksum(0, group));
    for (std::size_t at = 0; at < group.size(); at += 50) value.extend(group.substr(at, 50));
    auto& selective = dynamic_cast<agents::SelectiveAgent&>(*agent);
    FARHEAP_CHECK(selective.feed_stored(key, value, [](std::size_t) { return true; }));
    FARHEAP_CHECK(protocol::decode<agents::Partial>(agent->finish()));
  });
}

}  // namespace farheap
