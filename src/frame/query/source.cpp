#include "frame/query/source.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "agents/column_codec.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "runtime/catalog/whole_reads.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::frame {
namespace {

constexpr std::size_t kMaxAhead = 32;
/// What is fetched ahead stays resident, for each of many threads.
constexpr std::size_t kBudgetShare = 64;

void prefetch(const Source& source, std::span<const std::uint64_t> parts) {
  std::vector<std::string> keys;
  for (const std::uint64_t part : parts) {
    if (part < source.extent.objects) keys.push_back(source.extent.key(part));
  }
  source.space.prefetch(std::vector<std::string_view>(keys.begin(), keys.end()), Access::kOnce);
}

void warm(const ObjectSpace& space, std::string_view key, agents::Evaluator& evaluator,
          agents::StoredValue& scratch) {
  const std::optional<ReadPin> pin = unwrap(space).read_if_resident(key);
  if (!pin || !*pin) return;
  scratch.reset(0, 0);
  scratch.extend(pin->bytes());
  evaluator.prefetch(scratch);
}

}  // namespace

void Source::check_intact() const {
  unwrap(space).check_open();
  if (has_shrunk && has_shrunk()) {
    throw UsageError("the vector shrank or was reordered during this query; run the query again");
  }
}

void Source::read(std::span<const std::uint64_t> parts, VisitObject visit,
                  agents::Evaluator* evaluator, const std::function<void()>& after_each) const {
  const std::size_t object_bytes = std::max(row_bytes(), kMaxChunkBytes);
  const std::size_t ahead =
      std::min(space.local_budget_bytes() / kBudgetShare / object_bytes, kMaxAhead);
  agents::StoredValue next;
  std::size_t asked = 0;
  for (std::size_t i = 0; i < parts.size(); ++i) {
    if (ahead > 1 && asked < parts.size() && asked <= i + ahead / 2) {
      const std::size_t end = std::min(parts.size(), i + ahead);
      prefetch(*this, parts.subspan(asked, end - asked));
      asked = end;
    }
    const std::string key = extent.key(parts[i]);
    if (parts[i] >= extent.objects) {
      visit(key, tail.at(parts[i] - extent.objects));
      continue;
    }
    if (evaluator != nullptr && i + 1 < parts.size()) {
      warm(space, extent.key(parts[i + 1]), *evaluator, next);
    }
    ReadPin pin;
    explain_budget_errors([&] { pin = space.read(key, Access::kOnce); });
    check_intact();
    if (!pin) {
      runtime::check_not_removed(unwrap(space));
      throw_missing_object();
    }
    visit(key, pin.bytes());
    pin.reset();
    if (after_each) after_each();
  }
}

void Source::explain_budget_errors(FunctionRef<void()> call) const {
  try {
    call();
  } catch (const BudgetExceeded&) {
    if (row_bytes() <= agents::kMaxDecodedBytes) throw;
    throw_rows_too_long(row_bytes(), space.local_budget_bytes());
  }
}

void throw_rows_too_long(std::size_t row_bytes, std::size_t budget_bytes) {
  throw BudgetExceeded(fmt::format(
      "this query has rows of up to {}, which need a local budget of about ten times that, and it "
      "is {}; select fewer columns, or raise the budget",
      format_bytes(row_bytes), format_bytes(budget_bytes)));
}

void throw_missing_object() {
  throw DataLost("part of the dataframe is not in the pool; load the frame again");
}

}  // namespace farheap::frame
