// A file beside a new secret, which stands for one `farheap pool init`.
//
// No pool can have heaps under a secret that has just been made. But the file could be kept, copied
// or restored until the day when etcd is empty for another reason. So it counts only once, only as
// the very file that was written, and only for a few minutes of that boot of the machine.
#pragma once

#include <chrono>
#include <filesystem>

#include "transport/credentials.hpp"

namespace farheap::coordinator {

class FirstStartMark {
 public:
  using Time = std::chrono::system_clock::time_point;

  static constexpr std::chrono::minutes kLifetime{10};

  FirstStartMark(const std::filesystem::path& secret_file, transport::Credentials secret);

  /// Throws `Error` if it cannot.
  void write() const;
  /// Removes the mark. Returns whether it counted, which is true for one caller at most.
  bool spend(Time now = std::chrono::system_clock::now()) const;
  /// For `pool init`. No mark of this secret counts on this machine any more, wherever it lies.
  void revoke() const;

 private:
  std::string revocation_name() const;

  std::filesystem::path file_;
  transport::Credentials secret_;
};

}  // namespace farheap::coordinator
