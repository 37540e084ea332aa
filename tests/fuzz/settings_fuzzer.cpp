// The small text formats: sizes, durations, key files and fault rules.
#include "base/units.hpp"
#include "fuzzer.hpp"
#include "transport/credentials.hpp"
#include "transport/fault_rules.hpp"

namespace farheap {

void fuzz(std::string_view input) {
  accepts([&] { format_bytes(parse_bytes(input)); });
  accepts([&] { format_duration(parse_duration(input)); });
  accepts([&] { transport::FaultRules(input).toward_client("a", "b"); });

  transport::Credentials parsed;
  if (accepts([&] { parsed = transport::Credentials::parse(input); })) {
    const auto again = transport::Credentials::parse(parsed.to_text());
    FARHEAP_CHECK(again.key == parsed.key && again.identity == parsed.identity);
  }
}

}  // namespace farheap
