// `farheap heap export` and `farheap heap import`. Both own the heap while they run.
#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <exception>
#include <mutex>
#include <thread>

#include "backup_files.hpp"
#include "base/cpus.hpp"
#include "copy_progress.hpp"
#include "export_file.hpp"
#include "farheap/heap.hpp"
#include "operator_session.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/pending.hpp"
#include "tenant_access.hpp"

namespace farheap::cli {
namespace {

constexpr std::size_t kPagesInFlight = 8;
constexpr std::size_t kMostImportThreads = 4;

Json id_of(const Heap& heap) { return fmt::format("{:016x}", inside(heap).id()); }

/// Visits every page of these containers, straight from the servers.
void scan_pages(runtime::OpenHeap& heap, const std::vector<protocol::ContainerId>& containers,
                FunctionRef<void(ExportedPage)> visit) {
  std::deque<std::pair<client::ScanRequest, runtime::Pending<client::ScanPage>>> asked;
  const auto ask = [&](const client::ScanRequest& request) {
    asked.emplace_back().first = request;
    heap.session().scan(request, asked.back().second.callback());
  };
  const auto take_oldest = [&] {
    client::ScanRequest request = asked.front().first;
    const client::ScanPage scanned = asked.front().second.take();
    asked.pop_front();
    if (scanned.next_hash) {
      request.from_hash = *scanned.next_hash;
      ask(request);
    }
    ExportedPage page{request.container};
    page.objects.reserve(scanned.objects.size());
    for (const auto& [key, value] : scanned.objects) page.objects.push_back({key, value});
    visit(std::move(page));
  };
  for (const protocol::ContainerId container : containers) {
    for (protocol::ShardIndex shard = 0; shard < heap.shard_count(); ++shard) {
      while (asked.size() >= kPagesInFlight) take_oldest();
      ask({.container = container, .shard = shard});
    }
  }
  while (!asked.empty()) take_oldest();
}

void put_pages(ExportReader& reader, runtime::OpenHeap& heap, CopyProgress& progress) {
  std::mutex mutex;
  std::exception_ptr failure;
  const auto next_page = [&](std::string& buffer) {
    const std::lock_guard lock(mutex);
    std::optional<ExportedPage> page;
    try {
      if (!failure) page = reader.next(buffer);
      if (page) progress.add(*page);
    } catch (...) {
      failure = std::current_exception();
    }
    return page;
  };
  const auto work = [&] {
    try {
      for (std::string buffer; const std::optional<ExportedPage> page = next_page(buffer);) {
        const ObjectSpace container = heap.open_space(page->container, "");
        for (const auto& [key, value] : page->objects)
          container.put(key, value, farheap::Access::kOnce);
      }
    } catch (...) {
      const std::lock_guard lock(mutex);
      if (!failure) failure = std::current_exception();
    }
  };
  {
    // One CPU is left for the runtime's own thread.
    std::vector<std::jthread> threads(
        std::clamp<std::size_t>(usable_cpu_count() - 1, 1, kMostImportThreads));
    for (std::jthread& thread : threads) thread = std::jthread(work);
  }
  if (failure) std::rethrow_exception(failure);
}

void print_totals(const Access& access, std::FILE* stream, std::string_view verb,
                  const std::string& heap, const CopyProgress& totals) {
  Json json;
  set_name(json, "heap", heap);
  json.update(
      {{"objects", totals.objects()}, {"bytes", totals.bytes()}, {"seconds", totals.seconds()}});
  if (access.json) return fmt::print(stream, "{}\n", json.dump());
  fmt::print(stream, "{} heap {}: {} objects, {}, in {:.2f} s.\n", verb, text_of(json["heap"]),
             totals.objects(), format_bytes(totals.bytes()), totals.seconds());
}

}  // namespace

int export_heap(const Access& access, const HeapName& name, const std::string& path) {
  const Json about = look_up_heap(access, name);
  NewFile file(path);
  CopyProgress progress(about["used_bytes"].get<std::uint64_t>() / 2);
  TenantAccess tenant(access, about["tenant"]);
  Heap heap = tenant.open(get_name(about, "name"), /*create=*/false);
  if (id_of(heap) != about["id"]) throw Error("the heap was removed as the export began");
  runtime::Catalog& catalog = inside(heap).catalog();
  catalog.finish();
  inside(heap).flush();  // It goes on for as long as the pool keeps saving.
  ExportWriter writer(file.get(), path,
                      {heap.name(), catalog.pointer_ids().entries().front().heap,
                       progress.total_footprint_bytes()});
  scan_pages(inside(heap), catalog.lasting_containers(), [&](ExportedPage page) {
    progress.add(page);
    writer.add(std::move(page));
  });
  heap.close();
  writer.finish();
  file.commit();
  progress.erase();
  print_totals(access, path == kStandardStream ? stderr : stdout, "Exported",
               get_name(about, "name"), progress);
  return kExitOk;
}

int import_heap(const Access& access, const HeapName& wanted, const std::string& path) {
  const File file = open_for_reading(path);
  ExportReader reader(file.get(), path);
  const std::string name = wanted.heap.empty() ? reader.header().heap_name : wanted.heap;
  CopyProgress progress(reader.header().footprint_bytes);
  Json naming{{"tenant", wanted.tenant}};
  set_name(naming, "name", name);
  const Json started = call(access, "heap.start_import", naming);
  TenantAccess tenant(access, wanted.tenant);
  Heap heap = tenant.open(started["heap"], /*create=*/true);
  try {
    put_pages(reader, inside(heap), progress);
    inside(heap).catalog().adopt_pointers(reader.header().pointer_id);
    inside(heap).flush();
    naming.update(heap_by_id(id_of(heap)));
    call(access, "heap.finish_import", naming);
  } catch (...) {
    try {
      heap.destroy();
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
      // The pool removes it, once this process has gone.
    }
    throw;
  }
  heap.close();
  progress.erase();
  print_totals(access, stdout, "Imported", name, progress);
  return kExitOk;
}

}  // namespace farheap::cli
