# Installs the systemd unit with the program's path, which is known only at installation.
# CPack installs below a staging directory. Its archive has no prefix, and keeps the default path.
string(REGEX REPLACE "^.*/_CPack_Packages/[^/]+/[^/]+/[^/]+" "" prefix "${CMAKE_INSTALL_PREFIX}")
file(READ "${CMAKE_CURRENT_LIST_DIR}/../deploy/lomond-node.service" unit)
if(prefix)
  get_filename_component(program "${prefix}/bin/lomond" ABSOLUTE)
  string(REPLACE "/usr/local/bin/lomond" "${program}" unit "${unit}")
endif()
string(SHA1 digest "${CMAKE_INSTALL_PREFIX}")
set(staged_unit "${build_directory}/units/${digest}/lomond-node.service")
file(WRITE "${staged_unit}" "${unit}")
file(INSTALL "${staged_unit}" DESTINATION "${CMAKE_INSTALL_PREFIX}/lib/systemd/system")
