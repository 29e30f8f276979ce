#pragma once

namespace lomond {

// Advises the kernel to map this program's code and constants with huge pages, which all its processes share. A switch
// between processes flushes the TLB, and each small page then costs a page walk. See journal/decisions/step-cost.md.
void map_code_with_huge_pages();

}  // namespace lomond
