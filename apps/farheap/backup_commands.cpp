// `farheap heap clone`, `export` and `import`.
#include <fmt/core.h>

#include "backup_files.hpp"
#include "copy_progress.hpp"
#include "export_file.hpp"
#include "operator_session.hpp"
#include "runtime/api/heap_builder.hpp"
#include "tenant_access.hpp"

namespace farheap::cli {
namespace {

using runtime::HeapImage;

void report_repair() {
  fmt::print(stderr,
             "\nThe copy is done, but a server has failed. Waiting for the repair; see `farheap "
             "status`.\n");
}

/// What `heap.show` has said of the heap to be copied.
struct Original {
  explicit Original(const Json& about)
      : tenant(about["tenant"]),
        heap{.name = get_name(about, "name"),
             .heap = std::stoull(about["id"].get<std::string>(), nullptr, 16)},
        footprint_bytes(about["used_bytes"].get<std::uint64_t>() / 2) {
    require_one_history(about);
  }

  std::string tenant;
  protocol::FindHeap heap;
  std::uint64_t footprint_bytes;
};

void print_totals(const Access& access, std::FILE* stream, std::string_view verb,
                  const std::string& heap, const CopyProgress& totals,
                  std::size_t lost_shards = 0) {
  Json json;
  set_name(json, "heap", heap);
  json.update(
      {{"objects", totals.objects()}, {"bytes", totals.bytes()}, {"seconds", totals.seconds()}});
  if (lost_shards != 0) json["lost_shards"] = lost_shards;
  if (access.json) return fmt::print(stream, "{}\n", json.dump());
  fmt::print(stream, "{} heap {}: {} objects, {}, in {:.2f} s.\n", verb, text_of(json["heap"]),
             totals.objects(), format_bytes(totals.bytes()), totals.seconds());
  if (lost_shards == 0) return;
  fmt::print(stream,
             "It is not whole: {} of its shards are lost, and their keys throw DataLost in an "
             "import. Keep any earlier export.\n",
             lost_shards);
}

}  // namespace

int clone_heap(const Access& access, const HeapName& name, const std::string& clone_name,
               std::uint64_t most_bytes_per_s) {
  Original original(look_up_heap(access, name));
  original.heap.clone_name = clone_name;
  const TenantAccess tenant(access, original.tenant);
  runtime::outlast_lost_snapshots([&] {
    CopyProgress progress(original.footprint_bytes, most_bytes_per_s);
    runtime::clone_once(
        original.heap, tenant.options(),
        [&](auto, HeapImage::Objects objects) { progress.add(objects); }, report_repair);
    progress.erase();
    print_totals(access, stdout, "Made", clone_name, progress);
  });
  return kExitOk;
}

int export_heap(const Access& access, const HeapName& name, const std::string& path,
                std::uint64_t most_bytes_per_s, bool accepts_loss) {
  const Json about = look_up_heap(access, name);
  if (!accepts_loss) require_no_seal(about);
  const Original original(about);
  const TenantAccess tenant(access, original.tenant);
  const auto write_file = [&] {
    NewFile file(path);
    CopyProgress progress(original.footprint_bytes, most_bytes_per_s);
    HeapImage image(original.heap, tenant.options(), accepts_loss);
    ExportWriter writer(file.get(), path,
                        {original.heap.name, image.pointer_id(), original.footprint_bytes});
    image.for_each_page([&](protocol::ContainerId container, HeapImage::Objects objects) {
      progress.add(objects);
      writer.add({container, {objects.begin(), objects.end()}});
    });
    writer.finish();
    file.commit();
    progress.erase();
    print_totals(access, path == kStandardStream ? stderr : stdout, "Exported", original.heap.name,
                 progress, image.lost_shards().size());
  };
  // A stream cannot start again.
  path == kStandardStream ? write_file() : runtime::outlast_lost_snapshots(write_file);
  return kExitOk;
}

int import_heap(const Access& access, const HeapName& wanted, const std::string& path,
                bool ignores_abi) {
  const File file = open_for_reading(path);
  ExportReader reader(file.get(), path);
  if (!ignores_abi) check_abi(reader.abi(), path);
  const std::string name = wanted.heap.empty() ? reader.header().heap_name : wanted.heap;
  CopyProgress progress(reader.header().footprint_bytes);
  Json naming{{"tenant", wanted.tenant}};
  set_name(naming, "name", name);
  const Json started = call(access, "heap.start_import", naming);
  const TenantAccess tenant(access, wanted.tenant);
  runtime::HeapBuilder heap(started["heap"].get<std::string>(), tenant.options());
  for (std::string buffer; const std::optional<ExportedPage> page = reader.next(buffer);) {
    heap.add(page->container, page->objects);
    progress.add(page->objects);
  }
  heap.finish(
      reader.header().pointer_id,
      [&](protocol::Ownership owner) {
        naming.update(heap_by_id(fmt::format("{:016x}", owner.heap)));
        call(access, "heap.finish_import", naming);
      },
      report_repair);
  progress.erase();
  print_totals(access, stdout, "Imported", name, progress);
  return kExitOk;
}

}  // namespace farheap::cli
