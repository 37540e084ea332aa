// `farheap pool recover` and `farheap heap adopt`.
#include <fmt/core.h>

#include <cstdio>
#include <string>

#include "operator_session.hpp"

namespace farheap::cli {
namespace {

void print_servers(const char* title, const Json& servers) {
  fmt::print("{}: {}\n", title, servers.size());
  for (const Json& server : servers)
    fmt::print("  {}  {}\n", text_of(server["id"]), text_of(server["address"]));
}

void print_heaps(const char* title, const Json& heaps) {
  if (!heaps.empty()) fmt::print("{}:\n", title);
  for (const Json& heap : heaps)
    fmt::print("  {}  {}  {}\n", text_of(heap["id"]), text_of(heap["tenant"]),
               text_of(heap["name"]));
}

void print_survey(const Json& survey) {
  fmt::print("WAITING: {}\n\n", text_of(survey["standstill"]));
  print_servers("Servers heard", survey["heard"]);
  print_servers("Servers missing", survey["missing"]);
  for (const Json& line : survey["refused"]) fmt::print("{}\n", text_of(line));
  print_heaps("Heaps that may be old, since not all of their servers show them",
              survey["may_be_old"]);
  fmt::print("If the pool has a server that is not listed, any heap may be old or absent.\n");
  std::fflush(stdout);
}

void print_outcome(const Json& survey) {
  if (survey["lost_records"] == true)
    fmt::print("Some records are lost. A heap that no server holds will open as a new one.\n");
  print_heaps(
      "Heaps that are frozen until missing servers return, or `farheap heap accept-loss` seals "
      "them. If one waits only for an owner that has ended, run `farheap heap release`",
      survey["outdated"]);
  print_heaps("Heaps that wait for `farheap heap adopt` or `farheap heap remove`",
              survey["disputed"]);
}

}  // namespace

int recover_pool(const Access& access, const RecoveryOptions& options) {
  Json survey = call(access, "pool.survey");
  const bool waits = !survey["standstill"].is_null();
  const bool recovers = waits && !options.dry_run;
  if (waits && !access.json) print_survey(survey);
  if (recovers) {
    const Json after = call(access, "pool.recover", {{"force", options.force}});
    for (const char* field : {"standstill", "lost_records", "outdated", "disputed"})
      survey[field] = after[field];
  }
  survey["recovered"] = recovers;
  if (printed_as_json(access, survey) || (waits && !recovers)) return kExitOk;
  fmt::print("{}\n", recovers ? "\nThe pool has recovered." : "The pool has no doubt about etcd.");
  print_outcome(survey);
  return kExitOk;
}

int adopt_heap(const Access& access, const HeapName& name, const AdoptionOptions& options) {
  const Json before = look_up_heap(access, name);
  const bool is_disputed = !before.value("dispute", Json()).is_null();
  Json arguments = heap_by_id(before["id"]);
  if (!options.server.empty()) arguments["server"] = options.server;
  if (!options.name.empty()) set_name(arguments, "name", options.name);
  const Json heap = call(access, "heap.adopt", arguments);
  if (!printed_as_json(access, heap)) {
    fmt::print("Heap {} {}.\n", text_of(heap["name"]),
               is_disputed ? "is adopted" : "is in the pool already, and has not changed");
    if (heap.value("frozen", false)) {
      fmt::print(
          "It is frozen until its missing servers return, or `farheap heap accept-loss` seals "
          "it. If it waits only for an owner that has ended, run `farheap heap release`.\n");
    }
  }
  return kExitOk;
}

}  // namespace farheap::cli
