// The built-in agents, given arbitrary programs where agents_fuzzer.cpp damages a few fixed ones.
#include "agents/plan.hpp"
#include "agents/query_agent.hpp"
#include "agents/registry.hpp"
#include "agents/row_group.hpp"
#include "agents/slice_agent.hpp"
#include "arbitrary.hpp"

namespace farheap {
namespace {

/// A real row group with a column of each type, and then a few of its bytes changed.
std::string make_row_group(Arbitrary& arbitrary) {
  using enum ColumnType;
  agents::Columns columns = agents::empty_columns({kInt64, kFloat64, kString, kTimestamp, kBool});
  for (std::size_t rows = 1 + arbitrary.below(20); rows > 0; --rows) {
    const auto number = arbitrary.make<std::int64_t>();
    columns[0].push_int(number);
    columns[1].push_float(static_cast<double>(number) / 4);
    columns[2].push_text(std::string(static_cast<std::uint64_t>(number) % 5, 'x'));
    columns[3].push_int(number);
    number == 3 ? columns[4].push_null() : columns[4].push_int(number & 1);
  }
  std::string group = agents::GroupEncoder().encode_all(agents::borrow(columns)).at(0).bytes;
  for (const auto byte : arbitrary.make<std::vector<std::uint8_t>>()) {
    group[arbitrary.below(group.size())] = static_cast<char>(byte);
  }
  return group;
}

/// Arbitrary plans are seldom valid, so this drops what is not, and lets the rest be anything.
agents::Plan make_plan(Arbitrary& arbitrary) {
  auto plan = arbitrary.make<agents::Plan>();
  if (arbitrary.below(8) == 7) return plan;
  plan.program.clear();
  for (std::size_t count = arbitrary.below(12); count > 0; --count) {
    plan.program.push_back(arbitrary.make<agents::Instruction>());
    if (!agents::is_well_typed(plan.program)) plan.program.pop_back();
  }
  const auto is_unknown = [&](agents::Register index) { return index >= plan.program.size(); };
  std::erase_if(plan.filters, is_unknown);
  std::erase_if(plan.outputs, is_unknown);
  return plan;
}

}  // namespace

void fuzz(std::string_view input) {
  static const agents::Registry kAgents;
  for (const std::string& name : kAgents.names())
    accepts([&] { kAgents.start(name, input)->finish(); });
  protocol::decode<agents::Partial>(input);

  Arbitrary arbitrary(input);
  accepts([&] {
    const auto agent =
        arbitrary.below(16) == 15
            ? kAgents.start(agents::kSliceAgent,
                            protocol::encode(arbitrary.make<agents::SliceArguments>()))
            : kAgents.start(agents::kQueryAgent, protocol::encode(make_plan(arbitrary)));
    for (int i = 0; i < 3; ++i) {
      const std::string key = protocol::encode(arbitrary.make<std::uint64_t>());
      agent->feed(
          key, arbitrary.make<bool>() ? arbitrary.make<std::string>() : make_row_group(arbitrary));
    }
    agent->finish();
  });
}

}  // namespace farheap
