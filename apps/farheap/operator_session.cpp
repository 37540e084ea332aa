#include "operator_session.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <fstream>

#include "base/units.hpp"
#include "cluster/launch_plan.hpp"
#include "cluster/operator_client.hpp"
#include "farheap/errors.hpp"

namespace farheap::cli {

std::filesystem::path find_secret_file(const Access& access) {
  if (!access.secret_file.empty()) return access.secret_file;
  std::filesystem::path local = cluster::Layout{kClusterFolder}.secret_file();
  if (std::filesystem::exists(local)) return local;
  throw InvalidArgument("no pool secret was given: use --secret-file, or set FARHEAP_SECRET_FILE");
}

// A process runs one command, and a pipe can be read only once.
const transport::PoolKeys& load_keys(const Access& access) {
  static const transport::PoolKeys kKeys = transport::PoolKeys::load(find_secret_file(access));
  return kKeys;
}

transport::Credentials load_secret(const Access& access) { return load_keys(access).in_use(); }

std::string find_pool(const Access& access) {
  std::string pool = access.pool;
  if (pool.empty()) std::ifstream(std::filesystem::path(kClusterFolder) / kPoolFile) >> pool;
  if (pool.empty()) {
    throw InvalidArgument(
        "no pool was given: use --pool, set FARHEAP_POOL, or start one with `farheap cluster up`");
  }
  return pool;
}

Json call(const Access& access, const std::string& command, const Json& arguments,
          Duration longest_work) {
  const cluster::OperatorClient client(find_pool(access), load_secret(access));
  return Json::parse(
      client.call(command, coordinator::to_text(arguments), access.timeout, longest_work));
}

Json heap_by_name(const HeapName& name) {
  Json arguments{{"tenant", name.tenant}};
  set_name(arguments, "heap", name.heap);
  return arguments;
}

Json look_up_heap(const Access& access, const HeapName& name) {
  Json arguments = heap_by_name(name);
  arguments["confirmed"] = true;
  return call(access, "heap.show", arguments);
}

void require_one_history(const Json& heap) {
  if (!heap.value("dispute", Json()).is_null()) {
    throw Unavailable(fmt::format("heap {0} is disputed ({1}); run `farheap heap adopt {0}` first",
                                  text_of(heap["id"]), text_of(heap["dispute"])));
  }
  if (heap.value("frozen", false)) {
    throw Unavailable(fmt::format("heap {} is frozen, until its servers and its owner are heard",
                                  text_of(heap["id"])));
  }
}

void require_no_seal(const Json& heap) {
  if (!heap.value("sealed", false)) return;
  throw DataLost(fmt::format(
      "heap {0} is sealed, since it may lack saved writes; `farheap heap clone {0} NEW_NAME` or "
      "`farheap heap export --accept-loss` gives what is left",
      text_of(heap["name"])));
}

Json heap_by_id(const Json& id) { return {{"id", id}}; }

bool printed_as_json(const Access& access, const Json& answer) {
  if (access.json) fmt::print("{}\n", answer.dump());
  return access.json;
}

std::string text_of(const Json& value) {
  if (value.is_null()) return "-";
  return value.is_string() ? absl::Utf8SafeCHexEscape(value.get<std::string>()) : value.dump();
}

std::string size_of(const Json& bytes) { return bytes.is_null() ? "-" : format_bytes(bytes); }

std::string percent_of(double part, double whole) {
  return whole > 0 ? fmt::format("{:.0f}%", 100 * part / whole) : "-";
}

std::string format_table(const Table& table) {
  std::vector<std::size_t> widths(table.front().size());
  for (const auto& row : table) {
    for (std::size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const auto& row : table) {
    for (std::size_t i = 0; i < row.size(); ++i) text += fmt::format("{:{}}  ", row[i], widths[i]);
    absl::StripTrailingAsciiWhitespace(&text);
    text += '\n';
  }
  return text;
}

}  // namespace farheap::cli
