// Carries out the coordinator's store requests through etcd's JSON gateway. Calls block.
//
// The gateway ignores fields that it does not know, so a misspelt comparison would write
// unconditionally; and it leaves out false and empty fields, so a failed comparison is a reply
// with no "succeeded". The tests check both against a real etcd.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/state/actions.hpp"

namespace farheap::coordinator {

struct EtcdOptions {
  std::vector<std::string> endpoints;  // "https://host:2379", or "http://..." without TLS.
  std::string ca_file;
  std::string cert_file;
  std::string key_file;
  std::string prefix = "/farheap/";
  /// Old revisions are discarded after this many writes. Compaction acts on the whole of etcd, so
  /// zero turns it off, for an etcd that others use and compact.
  std::uint64_t compact_after_writes = 5000;
};

class EtcdClient {
 public:
  /// Throws `InvalidArgument` for an endpoint or a file that cannot work.
  explicit EtcdClient(EtcdOptions options);

  /// Throws `Unavailable` on any failure, and tries another member next time.
  StoreReply apply(const StoreRequest& request);

 private:
  struct CurlDeleter {
    void operator()(void* curl) const;
  };

  std::string post(const std::string& path, const std::string& body);
  void compact(const std::string& revision);

  EtcdOptions options_;
  std::unique_ptr<void, CurlDeleter> curl_;
  std::size_t endpoint_ = 0;
  std::size_t failures_ = 0;  // Since the last prompt answer.
  std::uint64_t writes_since_compaction_ = 0;
};

}  // namespace farheap::coordinator
