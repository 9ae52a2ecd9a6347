# scripts/build-release.sh sets the variables.
name: sunkv
version: ${VERSION}
arch: ${ARCHITECTURE}
section: database
maintainer: sunkv maintainers
description: Multi-region key-value store that moves each shard to its users
depends: [passwd]
contents:
  - { src: "${BINARY}", dst: /usr/bin/sunkv, expand: true, file_info: { mode: 0755 } }
  - { src: deploy/sunkv.service, dst: /usr/lib/systemd/system/sunkv.service, file_info: { mode: 0644 } }
  - { src: deploy/60-sunkv-vmclock.rules, dst: /usr/lib/udev/rules.d/60-sunkv-vmclock.rules, file_info: { mode: 0644 } }
  - { src: deploy/alerts.yml, dst: /usr/share/sunkv/alerts.yml, file_info: { mode: 0644 } }
  - { src: deploy/haproxy.cfg, dst: /usr/share/sunkv/haproxy.cfg, file_info: { mode: 0644 } }
  - { src: deploy/haproxy.lua, dst: /usr/share/sunkv/haproxy.lua, file_info: { mode: 0644 } }
  - { dst: /etc/sunkv, type: dir }
scripts:
  postinstall: deploy/debian/postinst
